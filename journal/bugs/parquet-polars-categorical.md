# A merge made a polars Categorical unreadable for polars

**Found by** a model that tested Parquet tables on real processes, with other programs as readers.

**How it showed.** Five files with over 1 MiB of categories between them merged into one that polars refused.

**Cause.** A full dictionary was followed by plain pages, and polars reads its own Categoricals only from codes.

**Fix.** Such a dictionary is never full. A row group ends early instead, when its dictionary may take 16 MiB.

**Cost.** Smaller row groups for a column of many categories.

**Test.** `TestEveryReaderReadsFromAnOutputWhatItReadFromTheInputs`, case `polars-categoricals`.
