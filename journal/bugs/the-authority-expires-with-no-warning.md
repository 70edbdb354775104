# The authority expires with no warning

**Found by** a model that tested the unchanged programs.

**How it showed.** Status was silent 15 s before `ca.crt` ended, and then no client connected. `tamp secure` still signed with it. Tamp's own authority lasts ten years.

**Cause.** A node has only its own certificates, and `tamp secure` does not look at the authority's date.

**Fix.** `tamp secure` ends each certificate no later than its authority, so the usual warning comes 30 days before. It refuses an authority that has expired. A certificate that was issued before this fix keeps its own date.

**Test.** `TestANodesCertificateEndsNoLaterThanItsAuthority` and `TestAnExpiredAuthoritySignsNothing`.
