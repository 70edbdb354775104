# `replace-file` took a Parquet copy with other values

**Found** by a model, in a test of the real programs. The copy had the same stored integers under another scale, so 12.34 became 1234.

**Cause.** A digest leaves out logical types, and the copy's schema was not compared with the table's columns.

**Fix.** The copy gets the check that an imported file gets.

**Test.** `cmd/tamp/testdata/replace-parquet-file.txtar`.

**A second try.** A model then tested the fix on the real programs. A table that declares no columns, as after `--no-check-store`, gave nothing to compare with. There a digest no longer vouches for a copy (`TestADigestDoesNotVouchForACopyWhoseTypesAreUnknown`). An import into such a table had the same gap, and now takes the columns of its files first.
