# Only the end of a certificate's leaf was checked

**Found by** a model that tested the unchanged programs.

**How it showed.** New clients were locked out with no warning when an intermediate expired, and when a certificate that was not yet valid was rolled.

**Cause.** A node read only the leaf's last day.

**Fix.** The expiry is the earliest in the chain. A running node keeps its keys while the new ones are not yet valid, or their issuer has expired.

**Cost.** A node also counts as expired, until it restarts, when a certificate that clients could do without expires in its chain.

**Test.** `TestACertificateExpiresWithItsIntermediate`, `TestACertificateThatIsNotYetValidReplacesNone`.
