# A rehearsed override had three more ways back into the real store

**Found** by a model, testing real programs.

**How it showed.** After [the first fix](a-rehearsed-override-was-allowed-back-into-the-real-store.md), it still went back with `--allow-missing` and deleted live files: if its folders were copied again, if it had moved at once after the override, or if the real store was down at that move.

**Cause.** The check for a copy ran in place of that for an override. The note was written only once the shard had logged its trouble. A store that was down gets only `left-`, later, which nothing looked for.

**Fix.** Both checks run. The note goes by `stamp.TroubleOf`. The last move's `left-` refuses too.

**Still open.** A store that was down has no note for up to 10 s after it returns, or ever if the cluster has moved on, or is at level 1.

**Tests.** `TestAnOverrideWhoseFoldersAreThenCopiedIsNotAllowedBack`, `TestAnOverrideThatMovesBeforeItsFirstStampLeavesItsOwnNote`, `TestAnOverrideIsNotAllowedBackToAStoreThatGotItsNoteLate`, and the expected failure `TestKnownBugAnOverrideIsAllowedBackToAStoreThatHasNoNote`.

**Ended by [the chain](../taking-over.md).** The notes and flags above are gone, and `internal/proof/disaster` has the case as a test of the right outcome.
