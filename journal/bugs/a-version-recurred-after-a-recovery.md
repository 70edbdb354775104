# A version recurred with other contents after a recovery

**Found by** a model that read the recovery guide, whose last step was to drop such caches. A test then showed it for old tables, for tables that were made in the lost part, and for the very version that going back to a backup makes.

**Cause.** A recovery counted on from the state that it had, though readers may have seen later versions. Tables' ids recur too.

| Option | Against |
| --- | --- |
| Skip a fixed number | Two recoveries from one state, as after a rollback of the store, skip alike. |
| Raise every table at the recovery | It misses the tables that are made afterwards, and an import takes version 0 to mean that a table never had a file. |
| **A floor for the shard, which a table's next change jumps to** | Chosen. It follows from the incarnations, which are random and already stored. |

**Fix.** From level 4, each incarnation adds between 2^32 and about 2^40 to the floor. Two histories that each make a million versions meet with a chance of about one in 500,000.

**Cost.** After a recovery, versions have 13 digits, and each new run's record is about four bytes longer. A cluster that has ever been recovered jumps once after its upgrade.
A cold start makes no jump, so a rollback of every disk that the store cannot show, which loses commits unnoticed, still repeats versions.

**Test.** `TestNoVersionRecursWithOtherContentsAfterARecovery`.
