# A repair hid categories from a deletion

**Found by** a model that tested the unchanged programs.

**How it showed.** A file was mended from the pandas file that had been put. A later deletion was called erased, and the mended file had its value among its categories.

**Cause.** The copy is stored as it is, and took the old file's bounds, which a deletion takes as proof that a writer converted it.

**Fix.** In a Parquet table with text, a mended file keeps its bounds only if it has the same bytes, and was not imported.

**Cost.** No filter passes over such a file until it is merged.

**Test.** `TestARepairPassesOffNoOtherBytesAsConverted`.
