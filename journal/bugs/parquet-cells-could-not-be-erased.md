# `tamp put --replace` could not erase a Parquet table's cells

**Found by** a model that typed the manual's commands against real processes.

**How it showed.** `[]` was refused as not Parquet, and an empty Parquet file as having no rows, unless `--producer` was given.

**Cause.** Rows and Parquet files each had their own rule for an empty input, and only the first knew of replacements.

**Fix.** Both ask `takesNoRows`.

**Test.** `TestScripts/erase-parquet-cells`.
