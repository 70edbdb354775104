# A drill's inherited export refuses a move from a store that is down

**Found** by a model, testing real programs.

**How it showed.** A table was exported, and a restore was later drilled and cleared away. A move from a failed store to a whole copy then needed `--allow-missing`.

**Cause.** The drill writes its own record of the export, and `doubtOfExports` takes that for a relative's.

**Still open.** A record does not say which files it covers, and a drill may have ended the export, written, and exported again. Passing over it could lose those files, so the refusal stays.

**Test.** `TestKnownBugADrillsRecordOfAnInheritedExportRefusesAMoveFromAStoreThatIsDown`, an expected failure.

**Ended by [the chain](../taking-over.md).** The notes and flags above are gone, and `internal/proof/disaster` has the case as a test of the right outcome.
