# A backlog of garbage queued the same heirs again and again

**Found by** a model, in fresh seeds of the simulator at c4993caf: 301010773, 301020506 and 301020893 of `TestSeeds`, 301040155 of `TestDeletions` and 301050053 of `TestEveryReplicaIsDamaged`. That is about one in 2,500.

**How it showed.** Thousands of replaced files were still in the store a minute after the last fault, against promise 11. The first guess was that the simulated workers were just slow. It was wrong.

**Cause.** While workers checked one round, the collector began another every half second, however many checks were still queued. Each round posts the heirs that no finished round has read. So the longer the queue, the more rounds were open, and each added the same files to it. In one seed, four rounds in a row posted the same 180. Reading every heir before a last copy goes had made such queues long.

**Fix.** A round that would not be full waits until no check of an earlier one is queued. What falls due meanwhile then shares one reading.

**Cost.** Workers' slots may idle for the time that it takes to begin a round. Tried alone on that commit, the fix had the five seeds delete their last file after 43, 36, 61, 20 and 29 s. Without it they were unfinished at 99, 76, 109, 82 and 79 s.

Seed 7102600 of `TestDamagedSegments` failed there in the same way, with 1,448 files left at 107 s. With this fix alone it ends at 70 s.

**Test.** `TestABacklogDoesNotQueueOneHeirForEachRound`.
