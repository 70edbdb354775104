# A restart trusted a record whose sync had failed

**Found by** a model that tested the unchanged programs.

**How it showed.** Three nodes shared a thin volume that was full for a moment. A sync failed on each, they exited, and were restarted. They acknowledged more commits. After the next reboot every log was damaged, and a restore lacked those commits.

**Cause.** After a failed sync, Linux keeps the pages in memory and marks them as clean. The restart read the record from there and synced again, which wrote nothing. It then sealed the segment with a record that the disk lacked.

**Fix.** A boot writes the last record of an unsealed segment again, from the bytes that it read, before the sync. Only the last record can be in doubt, since each is written after the sync of the one before. Votes are in the same records. Snapshots, pieces, annexes, the index and the member file do not have the fault: each is written as a new file, and renamed only after its own sync has succeeded.

**Test.** `TestARecordWhoseSyncFailedIsOnTheDiskBeforeARestartReliesOnIt`.

**Cost.** A boot after a crash writes one record again.

**What failed.** The first fix also dropped the segment from the page cache before reading it. On the real volume, that read then failed with an I/O error, and the node could not start. The copy in memory is the better one, and writing it again mends the disk.
