# A merge changed far INT96 dates for polars

**Found by** a model that tested Parquet tables on real processes, with other programs as readers.

**How it showed.** 9999-12-31 became 2262-04-11.

**Cause.** Inputs that differed in Arrow unit were declared as nanoseconds.

**Fix.** The output has the finest unit that reaches all the times. If none holds them all, or the zones differ, the files stay unmerged with the reason.

**Cost.** Where nanoseconds meet another unit, the column is read twice.

**Test.** `TestEveryReaderReadsFromAnOutputWhatItReadFromTheInputs`, cases `far-int96` and `fine-int96`.

**What did not work.** A mark for the zone would refuse at ingest, but would also refuse the next file of every table that has such a column.
A mark on new tables alone would make an older worker quarantine their files, whose marks it cannot make. Comparing each new file with stored ones costs a listing for every put of Spark's files, misses a writer beside it, and needs the values of all of them to judge units.

**A second try.** `tamp put` now makes that comparison all the same, with the other files of the put and the first file of each of its cell's eight newest runs (`test_int96_times_that_cannot_be_merged_are_refused`).
For a file with INT96 times it costs one more read of those columns, a listing, and up to eight footers, with their times if the units differ. Stored files that cannot be read, or that disagree already, refuse nothing.

**Still open.** `parquet.Upload` does not know its cell, two puts at once do not see each other, and an import makes no such comparison (`test_an_import_refuses_int96_times_that_cannot_be_merged`).
