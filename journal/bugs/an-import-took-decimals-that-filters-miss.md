# An import took decimals that filters miss

**Found by** a model that gave 13 kinds of odd Parquet file to both `tamp put` and `tamp import`, and compared their verdicts.

**How it showed.** Python's `where="x > 5"` gave one row of two, since the other had more digits than its type allows.

**Cause.** Writers check values against their types. An import read only the sort columns.

**Fix.** An import of anything but an export also reads the columns of decimals.

**Cost.** That read, and one more decoding of each footer.

**Test.** `TestAnImportRefusesADecimalOfTooManyDigits`.
