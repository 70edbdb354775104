# Where should the local store keep small objects?

**Decision.** `tamp store` appends small objects to segments of its own, with an index in memory. That replaces the journal of [cheaper requests](real-files.md), under which every object was a file.
[The manual](../internal/dev/store/README.md) says how it behaves. None of this helps on another S3 server.

## The problem

A job of ten kilobyte files makes eleven objects and deletes ten. The store took 6.4 of the job's 14 ms of CPU, and two thirds of that was in the kernel, much of it to make and unlink files.
A throwaway store of segments, with a server of its own, had given 1.9 times the rate. The target was 2.5 times the fifth release's (cea13d4a), together with a leaner S3 client.

## The options

Pebble was tried first, since it is already a dependency and well tested. It is in the commit "Keep the local store's small objects in Pebble".
These are from `burst --jobs 20000` on 16 cores of a quiet machine, three times each in turn. All but the first row have the leaner client.

| | Jobs/s until the garbage is gone | Median, against the first row |
| --- | --- | --- |
| The fifth release | 741 / 732 / 744 | 1 |
| Pebble, with values in its tables | 1,083 / 1,234 / 1,159 | 1.6 |
| Pebble, with values in blob files | 1,284 / 1,389 / 1,331 | 1.8 |
| The same, reusing its logs | 1,446 / 1,288 / 1,346 | 1.8 |
| Blob files, and tables with packs | 1,600 / 1,693 / 1,688 | 2.3 |

So Pebble missed the target. On a busy machine, in single runs of 12,000 to 15,000 jobs:

| | The store's CPU a job | Bytes written a job | Its peak memory |
| --- | --- | --- | --- |
| Files and a journal | 4.3 ms | 210 kB | 1.7 GB |
| Pebble, with values in its tables | 3.6 ms | 260 kB | 2.3 GB |
| Pebble, with values in blob files | 2.8 to 3.4 ms | 150 kB | 1.8 to 2.1 GB |
| **Segments**, and the S3 client's signer in the front | 1.8 ms | 77 kB | 0.8 GB |

The signer accounts for about 0.3 ms of the last step. In Pebble's profile, lookups were 17%, commits 7%, and flushes and compactions 6%. A delete cost as much as a read, since it had to look the object up.

Pebble also fitted badly in other ways.

- It exits if it cannot write its log, and it must write to delete. On a full disk, the best that a wrapper of its file system could do was to wait.
- It shows a write before that is synced, so readers had to wait for writers.
- Blob files are experimental in version 2.1.

What segments give up is scale: the index is in memory, and is read at each start. So the database stops at four million objects, and further ones are files.

## The result

With segments, `burst --jobs 30000` did 1,648 / 1,711 / 1,823 jobs/s until the garbage was gone, against the fifth release's 684 / 784 / 780. That is 2.2 times, so **the target of 2.5 is still missed**. Packs gave 1,639 / 1,782 / 1,935, against a target of 3 times.

Until the last commit, a job has 7.9 ms of the 16 cores, where the roofline is 2.3. Workers take 1.8 ms, the lab's writers and readers 1.7, and the coordinators 1.6. The other 2.8 is the store and idle time.
No one part is the limit now. The 3 s that the last garbage waits is another 15% of the run. With packs the workers and the coordinators each took more, 2.0 and 1.9 ms, which used up most of what the writers and the store saved.

One thing was seen and not changed: the store writes an answer of over 4 KiB in two system calls, since versitygw does not expose the size of that buffer.

## The design

- **A tombstone names a record's place, and not its key.** So it is needed exactly as long as that segment exists, and segments can be emptied in any order. With keys, a tombstone would have to stay until every older segment had gone.
- **An overwrite or a move has its tombstone in the same frame.** No crash leaves two records of one key.
- **Only the last frame can be torn,** since each is synced before the next is written. It counts only if every object in it matches its checksum.
- **A failed sync ends the process.** The frame might be on disk all the same. If the store went on, that failed put could return at the next start, and hide a later write of its key.
- **A full disk ends only the segment.** The partial frame can never pass for a whole one, and nothing is written in its place.
- **A census lists the segments.** The first version had none, and after an interrupted copy of its folder it started without a word, with 577 of 2,103 objects gone and deleted ones back.
- **Whatever versitygw changes or copies becomes a file first.** Conditions, tags, copies and uploads in parts then need no second implementation. Reads and listings do have one, since they must work on a full disk. A test compares their answers with versitygw's.
- **Empty objects stay files.** Stamps are empty, so a folder whose visible files were removed or rolled back loses its stamps too, and Tamp notices. The exception is [a disk with no free block](bugs/a-disk-with-no-free-block-took-no-claim.md).
- **Earlier releases must not open the folder,** since they would serve it without its small objects. They stop at any file that is named like a journal and is not one, so such a file says what to do.

## Tests

The database lived through 600 power cuts in a file system in memory, each at a random call, and a third of them on a disk that filled. Eight bugs were planted, such as a missing sync or a tombstone that was not carried over.
That test caught five. The other three needed a torn sector, a killed process before the cut, or a removal that came back, and each now has a test of its own.

On ext4 in a loop device, 32 writers put, overwrote and deleted objects of 100 bytes to 300 kB. The store was killed, and the device's image was copied with nothing flushed.
In 12 such cuts, four of them after another program had filled the disk, none of 1,920 keys was wrong, and no delete was refused. The fifth release wrote the folder in two of those lives, once after `--plain-files`.
