# After an override, a move back from a dead store is refused

**Found** by a model, testing real programs.

**How it showed.** A cluster had once moved from A to B. It lost B and two disks, and was overridden. The move to A with `--allow-missing` asked for `--accept-store`, which failed since B was down. The move worked after that.

**Cause.** The settings do not say whether the last move came before the override or after. An acceptance changes the settings, and then fails to write its record.

**Still open.** The same refusal keeps a rehearsal from deleting its original's files, so it stays. No code was tried.

**Test.** `TestKnownBugAfterAnOverrideAnEarlierMoveIsNotUndoneFromAStoreThatIsDown`, an expected failure.

**Ended by [the chain](../taking-over.md).** The notes and flags above are gone, and `internal/proof/disaster` has the case as a test of the right outcome.
