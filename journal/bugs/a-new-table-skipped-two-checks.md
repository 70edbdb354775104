# A new table skipped two checks of its columns

**Found by** a model that tested the unchanged programs.

**How it showed.** A published table whose `partition_by` named a list could not be loaded. Another had over 10,000 columns.

**Cause.** Both were checked only as columns were added.

**Fix.** Publishing checks the tied columns that are declared. `CreateTable` and `AlterTable` count the columns, except in a copy of a table.

**Cost.** None.

**Test.** `TestOptionsThatATableCouldNotHonourAreRefusedAtFirstAndLater`.
