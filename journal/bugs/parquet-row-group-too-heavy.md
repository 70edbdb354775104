# A merge wrote a row group that pyarrow cannot hold

**Found by** a model that tested Parquet tables on real processes, with other programs as readers.

**How it showed.** Logs with a repeated text of 20 kB merged into 1,751 stored bytes and 2.3 GB of text. Nested, pyarrow could not read it; flat, the cast from large strings failed.

**Cause.** Row groups ended by stored bytes and rows only.

**Fix.** A merge weighs each column whose pages could decode to over 512 MiB, and ends groups and files by that weight. `tamp put` refuses such a group, and an append cuts the rows of one key too.

**Cost.** Such a column is decoded twice.

**Test.** `TestRowGroupsAndFilesEndBeforeTheirTextsAreTooLongForPyarrow`, `TestARowGroupThatIsTooHeavyIsRefusedNamedAndMended`.

**What did not work.** A bound from a dictionary's longest entry was rejected: one long text among short ones would have made tiny files. It only decides what is weighed.
