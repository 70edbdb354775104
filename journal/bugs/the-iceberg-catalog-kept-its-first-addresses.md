# The Iceberg catalog kept its first addresses

**Found by** a model that tested the unchanged programs.

**How it showed.** After every member had been replaced, a running `tamp iceberg` answered 503 to each credential that it had not yet seen.

**Cause.** It makes a client for each credential, and made each from the addresses that it was started with.

**Fix.** A new client takes the addresses of the one that was used last, which follows changes of members and is never forgotten as idle. A catalog has no credential of its own, so one that has served no request cannot learn them.

**Cost.** None.

**Test.** `TestANewCredentialIsServedOnceEveryMemberHasBeenReplaced`.
