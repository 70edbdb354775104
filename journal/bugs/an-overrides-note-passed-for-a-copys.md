# An override's note passed for a copy's

**Found** by a model, testing real programs.

**How it showed.** An override was rehearsed, moved, and cleared away. Once the real cluster's folders were copied, its own override was refused as older than a move. And at level 1, an overridden cluster's checked move back was refused.

**Cause.** [A fix](a-rehearsed-override-was-allowed-back-into-the-real-store.md) had an overridden cluster write `departed-`, which those two checks read too.

**Fix.** It writes `overridden-`, which only a move with `--allow-missing` reads.

**Test.** `TestARehearsedOverrideIsNotAllowedBackAfterACheckedMove` checks that no `departed-` is left.
