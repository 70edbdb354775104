# Wide files' footers pass a worker's memory

**Found by** a model. A worker with `--memory 256MiB` took about 760 MiB on a backlog of Parquet files of 1,000 columns.

**Cause,** from reading: a job decodes every input's footer before it reserves anything.

**Not fixed.** A job may hold only one reservation, or two could wait for each other, and the footers are what says how much it needs. They need a budget of their own. That was not tried.

**Test.** `TestKnownBugFootersAreKeptBeforeAnyMemoryIsReserved`.
