# A refused `--cancel` let the backup expire, and a killed restore could keep one for ever

**Found** by a model, by reading. The first was then shown in a test of the real programs.

**Cause.** `--cancel` ended its claim before it dropped the table. A claim was ended only in the backup that the command had chosen, and "latest" moves on.

**Fix.** The table is dropped first. The end of a restore, or a cancel, ends that table's claims in every backup.

**Test.** `TestATableRestoreGoesOnWhereverItIsInterrupted`.
