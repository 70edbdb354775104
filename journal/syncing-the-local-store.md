# What the local store does before it acknowledges

**Overturned in part.** Small new objects now share a journal's sync, and every file is synced before it has a name: see [real files](real-files.md).

**Problem.** versitygw never syncs, so a power cut could lose a file that the catalog lists. Its DELETE also removes empty folders, which fails a PUT
beside it (0.1 to 0.4% of PUTs in a prototype's loop). Every job ends in one PUT, so the fix is on the main job's path.

All figures are from 16 cores shared with other work (load average 15 to 25), ext4 without a journal, 600 clients. Each is one run.

| Sync | PUTs/s | Beside `dd` | Whole jobs/s, in pairs with the row below |
| --- | --- | --- | --- |
| None | 17,705 / 18,509 | | |
| The file and every folder above it (the prototype's wrapper) | 6,428 / 4,608 | | |
| One `syncfs` for all writes that are waiting (f2ec926) | 10,122 / 9,945 | 7,057 / 6,758 | 2,153 / 1,880 / 2,038 / 1,879 / 2,290 |
| **The file and its folder; higher folders only when new** | 5,699 / 8,631 | 4,857 / 5,380 | 1,906 / 1,766 / 1,969 / 1,749 / 1,759 |

**Choice.** Two syncs a PUT, which `strace` confirms. `syncfs` is faster, by 7% on whole jobs at the median, and I guessed wrongly that it would
collapse beside another writer: it did not, though that `dd` deleted each 512 MiB file as soon as it was written. It lost because it exists only on Linux, and
because it flushes everything on the file system, including workers' temporary outputs that are otherwise never meant to reach the disk. A job is
ten GETs and one PUT, and syncing was 6% of the store's CPU, so little is left to win here.

Reading versitygw's source showed a hole in syncing only after the PUT. A delayed PUT can arrive after its own retry was acknowledged and committed, and it
renames unsynced bytes over the synced ones. So an overwrite is also synced before it gets its name. Power loss itself has not been tested.

**The folder race.** A `.keep` object in each folder avoids it, but every writer must make one, and the collector and every check must skip it. A lock
would be held while a slow client sends its body. We count writes in flight for each folder and do the deletes ourselves, so only idle folders are removed.

**Also tried**, three rounds each, against 1,969 / 1,749 / 1,759 jobs/s:

| Change | Jobs/s | Kept |
| --- | --- | --- |
| Store no attribute but the ETag, which saves the lookups of the others (f2ec926) | 2,155 / 1,926 / 1,928 | No: it acknowledges content types and tags, and drops them |
| `GOGC=400` in the store | 2,031 / 1,870 / 1,950 | Yes |
| `GOGC=400` in the store and the merging process | 2,355 / 2,073 / 2,210 | Not decided here: a worker's heap can be large |
