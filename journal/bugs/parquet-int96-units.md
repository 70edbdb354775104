# A merge changed far INT96 dates for polars

**Found by** a model that tested Parquet tables on real processes, with other programs as readers.

**How it showed.** 9999-12-31 became 2262-04-11.

**Cause.** Inputs that differed in Arrow unit were declared as nanoseconds.

**Fix.** The output has the finest unit that reaches all the times. If none holds them all, or the zones differ, the files stay unmerged with the reason.

**Cost.** Where nanoseconds meet another unit, the column is read twice.

**Test.** `TestEveryReaderReadsFromAnOutputWhatItReadFromTheInputs`, cases `far-int96` and `fine-int96`.

**What did not work.** A mark for the zone would refuse at ingest, but would also refuse the next file of every table that has such a column.
A mark on new tables alone would make an older worker quarantine their files, whose marks it cannot make. Comparing each new file with stored ones costs a listing for every put of Spark's files, misses a writer beside it, and needs the values of all of them to judge units.
