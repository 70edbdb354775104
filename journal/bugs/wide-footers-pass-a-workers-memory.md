# Wide files' footers pass a worker's memory

**Found by** a model. A worker with `--memory 256MiB` took about 760 MiB on a backlog of Parquet files of 1,000 columns.

**Cause,** from reading: a job decodes every input's footer before it reserves anything.

**Fix.** A job may hold only one reservation, or two could wait for each other, and the footers are what says how much it needs. So once they pass 4 MiB, or a 64th of the budget, the job drops them,
waits for what all its files would take at that rate, and starts again. If that proves too little, it does so again with at least twice as much, or the whole budget.

That left 276 MiB. Each of a job's 16 downloads also kept a MiB outside the budget. They now keep a sixteenth of it at most, or 4 MiB, and the worker took 252 MiB.

**Cost.** A job of wide files decodes its first few footers twice. A worker with under 256 MiB for merging copies fewer inputs at once.

**Test.** `TestAJobThatWaitsForMemoryHasOpenedOnlyAFewWideFiles`, `TestASmallWorkerCopiesFewInputsAtOnce`.
