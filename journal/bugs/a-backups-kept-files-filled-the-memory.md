# A backup's kept files filled the collector's memory, and took time by their square

**Found** by a model.

**How it showed.** A table of two million files was dropped after a backup. When two inputs of an earlier merge fell due, each leader in turn died in 1 GiB. With 400,000 files due, the rounds took 34 s of CPU.

**Cause.** Each round unpacked and sorted every file that the next backup keeps, at about 500 bytes each, to find those from the merge's token on.

**Fix.** The files stay on disk, and those that are needed are read 4,096 at a time. Only the outcome is kept: the latest token that has an unsound file. A backlog's rounds share one view of the table, and so that outcome. A reading's ten minutes now count from its end, or a backup that took longer to read would be read for each round.

**Test.** `TestABackupsFilesAreNotHeldInMemoryWhileTheyAreRead`, `TestTheRoundsOfABacklogShareOneGatheringOfABackupsFiles` and `TestADamagedCopyInABackupHoldsExactlyTheEarlierJobsOfALongBacklog`. The two million files then left the peak at 414 MiB, and the 400,000 took 5 s.

**Cost.** A shard remembers 262,144 readings from one view to the next, so garbage that falls due later has the other files read again. A view keeps its part of the catalog's disk until its backlog has gone.
