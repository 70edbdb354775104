# The authority expires with no warning (open)

**Found by** a model that tested the unchanged programs.

**How it showed.** Status was silent 15 s before `ca.crt` ended, and then no client connected. `tamp secure` still signed with it. Tamp's own authority lasts ten years.

**Cause.** A node has only its own certificates, and `tamp secure` does not look at the authority's date.

**Fix.** None was tried, for lack of time. Ending each certificate with its authority would give the usual warning, and signing with an expired one should be refused.

**Test.** `TestKnownBugNothingWarnsThatTheAuthorityExpires`.
