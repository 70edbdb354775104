# A stalled restore freed a later one's backup

**Found by** a model that read the code.

**How it showed.** In a test, the last call of one table's restore arrived while a later restore to the same name was under way. Nothing then kept that one's backup from expiring.

**Cause.** A use of a backup has only the table's name. The first fix had the program look before its call and mend things after it, which a program that dies does not do.

**Fix.** The door looks, and ends no use of a table that is being restored. The table may be in another shard than the backups. So from level 4 the register counts restores' requests, and refuses an end whose door read an older count. The door then looks again.

**Cost.** The reads have moved from the program to the door. Below level 4 a door that stalls can still do it.

**Test.** `TestTheEndOfASlowRestoreLeavesTheBackupOfALaterOneKept` and `TestTheLateEndOfARestoresUseLeavesALaterOnes`.
