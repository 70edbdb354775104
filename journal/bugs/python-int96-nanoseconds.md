# Python filtered INT96 times after cutting them, and a correction stored the cut ones

**Found** by a model, in a test of the real programs.

**Cause.** No Arrow type holds both nanoseconds and far years, so INT96 is read in microseconds.

**Fix.** If a file has nanoseconds in a tested column, `where` reads it in both units, and tests the whole values. `replace` refuses coarser times in place of such a column.

**Cost.** A filter on an INT96 column, or a replacement of one, first reads it twice.

**Test.** `test_int96_nanoseconds_are_filtered_and_kept`.
