# Two files that outgrew a worker's disk were rewritten for ever

**Found by** a model. Two Parquet files of 30 MB did not overlap, and the worker had room for one but not both. The table was rewritten 189 times in 40 s.

**Cause.** With smaller parts the merge would have had none, since its files can be moved. The leader took that to mean that the job could not be made smaller, and set one run apart. That run's retry rewrote it alone and succeeded, so the same pair was planned again.

**Fix.** Such a job is narrowed, and its merge ends by moving the files into one run. If that run then has too many small files, the job that would join them fails in the same way. The leader remembers that run, and does not plan the job again.

The first fix also moved the files of jobs that were preempted or lacked memory. The simulator's uneven fleets then ended with more files than promise 14 allows, though a later attempt would have joined them. So only a lack of disk leads to a move.

Clearing the run's mark in the catalog was not built: the collector also goes by that mark.

**Test.** `TestFilesInOrderThatNoWorkerHasRoomToJoinComeToRest`.

**Cost.** Such a run keeps its small files. Each new leader tries once more to join them.
