# An import took files that Tamp cannot read

**Found by** a model that tested the unchanged programs.

**How it showed.** An unsorted table imported files in Hadoop's LZ4. Scans then failed, nothing merged, and a deletion did not end.

**Cause.** An import decoded only the sort columns, and nothing looked at the other chunks' compression or encodings.

**Fix.** It judges every chunk by the footer. Where the footer cannot tell whether levels are bit-packed, it decodes one row.

**Cost.** None.

**Test.** `test_an_import_refuses_a_column_that_it_does_not_decode_and_could_not` and `TestAnImportReadsARowToFindBitPackedLevels`.
