# The root's secret passed for a reader's

**Found by** a model that tested the unchanged programs.

**How it showed.** `credential create --role reader --from` took the root credential's file. That reader was an admin, also after its revocation.

**Cause.** The catalog refuses another credential's secret, but only nodes know the root's.

**Fix.** The node refuses it.

**Cost.** None.

**Test.** `TestNoCredentialMayHaveTheRootsSecret`.
