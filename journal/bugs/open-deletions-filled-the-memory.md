# Open deletions of many tables filled the memory, and none was refused

**Found by** a model. It deleted the same 15,000 users from each of 1,000 tables while no worker ran. Coordinators of 1 GiB died at about the 700th deletion, and at the 450th in the sixth release.

**Cause.** An open deletion's filter stays in every replica's memory, and took 1.2 MiB here. The limit on filters is for each table. A leader that was short of memory refused ingests, imports and new tables, but not deletions.

**Fix.** A leader throttles a new deletion while too few replicas have room, and says why. One whose filter takes 4 KiB or more stops as early as the largest tables' writers do, so large deletions never stop all writers. The repeat of a request that has applied is still answered.

Keeping filters on disk would take more deletions at once. It was not built: the planner and each grant use them in the shard's turn, so all of those would have to wait for reads.

**Test.** `TestAShortageStopsLargeDeletionsFirstAndNeverARepeat`.

**Cost.** While the coordinators are short of memory or disk, a new deletion waits.
