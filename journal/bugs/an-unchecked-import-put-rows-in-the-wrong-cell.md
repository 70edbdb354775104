# An unchecked import put rows in the wrong cell

**Found by** a model that tested the unchanged programs.

**How it showed.** With `--no-check-store`, a manifest that left out the partition was imported, and a filter on the tied column found none of its rows. `tamp verify --contents` called the table sound.

**Cause.** That flag skipped the check of cells along with those of sizes, rows and keys. Verify never checked cells.

**Fix.** Both check them.

**Cost.** Both read the tied columns of a tied table's files.

**Test.** `TestRowsInTheWrongCellAreRefusedUncheckedAndFoundByVerify`.
