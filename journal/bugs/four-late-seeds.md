# Four fresh seeds that fail (open)

**Found by** models, in the simulator at cf1c4402. None was fixed.

| Seed | What its trace shows |
| --- | --- |
| `TestDeletionsBesideDamage` 401200073, `TestEveryReplicaIsDamaged` 401200056 | "Live file missing" is a false alarm. A writer uploaded the file 0.13 s and 0.25 s after the last inventory of the store, and then committed it. Nothing deleted it. It was a zombie with a token from a block, for which [the checker now waits](../review-of-the-checkers-false-alarms.md). |
| `TestSeeds` 401070575 | A job started after 1.24 s. The one idle worker that could take it had just failed two jobs, and got none for 1.27 s. That fits [a worker that holds back](../workers-hold-back.md), but was not confirmed. |
| `TestSeeds` 5100013 | 6,733 files of garbage were left a minute after the last fault. The collector logged "no answer came in time" about every 7 s. The cause was not found. The seed takes three minutes, so it is in no test. |
