# A fresh manifest turned retention back on, or left a shorter period in force

**Found** by a model, in a test of the real programs. Either way the importing cluster dropped rows, with no word.

**Cause.** The manifest's retention was set whenever a run was added, and never compared with the table's.

**Fix.** It is set only on a table that no operator has altered, and the import says so otherwise. A table that would drop windows sooner than the manifest's is refused. A repeat after an interruption now sets it too.

**Test.** `TestAFreshExportDropsNoRowsThatEitherClusterWouldKeep`.

**A second try.** A model then tested the fix on the real programs. A longer `--window-length`, or a retention that was turned off with no new run, still passed. Both are compared now, and so is a pause.
