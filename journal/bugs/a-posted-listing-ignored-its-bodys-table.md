# A posted listing ignored its body's table

**Found** by a model, in a test of the real programs.

**How it showed.** `POST /v1/tables/a/files` with the table `b` in its body listed `a`.

**Cause.** The gateway compared the two names only in plain calls.

**Fix.** It does so in streams too, at no cost.

**Test.** `TestAPostedListingMayNotNameAnotherTable`.
