# Does four times the burst drain on somebody else's store?

## The question for many machines

On one machine of 16 cores, SeaweedFS with packs and flushes drains 556 to 684 jobs of kilobyte files a second, and the store uses most of the cores. The target is 2,000 a second: 160,000 jobs in 80 s, with uploads and deletes inside the clock. No machine of 32 cores can do that.

So: does the rate grow with the machines, how many cores does the target take, and what stops it? The cluster grows in equal units, each of one filer and four machines that write and merge, and stops growing once it has answered.

## Method

`tamp-lab bench fleet --arrival live --packs --shrink 500 --deep-cells 0 --writers 2` wrote and merged real files of 4.7 kB, in sstables and Parquet, over 4,000 skewed tables. Readers made 1,000 listings a second.
TLS, credentials and the chain were on, and the delete delay was 1 s. The clock covers making the files, uploading, merging, checking and deleting.

A unit is a SeaweedFS filer of 8 cores, and four machines of 4 cores. Each of those four runs writers, a worker, a volume server and an S3 gateway. Three coordinators and SeaweedFS's master of 6 cores come on top.
The store kept one copy of each object, and did not sync. The machines are virtual and share their hosts, and their network is a tunnel that uses their own cores. Every row of every run below was read back.

## Results

| Units; cores in all | Jobs | What differed | Merged, s | Garbage gone, s | Jobs/s until then | A verdict's p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 2; 66 | 40,000 | Flushes of 500 files, 75 slots a machine, one Redis | 54 | 64 | 630 | 265 |
| 4; 114 | 80,000 | The same | 61 | 75 | 1,060 | 266 |
| 8; 222 | 160,000 | The same, with coordinators of 8 cores in place of 4 | 153 | 214 | 750 | 247 |
| 8; 222 | 160,000 | Redis as a cluster on the filers, and a new machine for the master | 92 | 114 | 1,400 | 191 |
| 8; 222 | 160,000 | Flushes of 1,000, 100 slots a machine, and a new machine for one filer | 78 | 91 | 1,760 | 151 |
| 10; 270 | 160,000 | The same | 98 | 135 | 1,190 | 422 |
| **8; 222** | **160,000** | **Writers no longer list a table for its columns. New machines, three runs of 93b7a41b.** | **66, 60, 69** | **86, 76, 92** | **1,870, 2,110, 1,740** | **147, 218, 315** |

**The merging ends within 80 s in all three final runs, but the garbage is gone by then in only one.** The rate grew 1.7 times from two units to four, and about 1.8 times again at eight, with the changes above.
The two machines that were replaced had lost 55% and 62% of their time to their hosts. No change was measured by itself on the same machines, so each row's gain includes the hosts' share.

| Where the time went, in the first final run | |
| --- | --- |
| The limit | About 49 s. The 32 machines were busy for 5,800 core seconds, and their hosts left them 118 cores. Tamp's workers took 840 of those, and its coordinators 350 more on their own machines. |
| Writing: half, 90% and the last machine | 57, 63 and 65 s |
| Merging: the same | 66 s for all, since jobs follow the last flush |
| Deleting, by shard: the same | 76, 79 and 86 s |
| The 32 machines | 64% busy, 8% taken by the host, 28% idle. The store took 2,230 core seconds, making the files 1,410, and the tunnel and the kernel 1,280. |
| The slots' time | Opening inputs 58%, no job 22%, the last upload 17%, the verdict 2%, merging 1% |
| A flush's commit, with its packs' uploads: median and p99 | 0.6 and 10 s |
| Why the last were last | A writer has ten flushes to finish, so slower machines end up to 9 s after the middle one. The last packs then take 16 to 23 s to go, through the coordinators' three gateways. |

## What stopped it

1. **One Redis.** At eight units every machine was mostly idle, except the one that ran Redis, whose single thread also lost half its time to the host. A Redis cluster removed that.
2. **A bug in Tamp's Go writer.** For a Parquet table that it remembered without columns, each upload listed the table and [read every file's footer](bugs/a-writer-read-a-whole-table-for-its-columns.md). That ended the very first run, which is not in the table.
   After the first fix it still listed. With ten units the coordinators sent up to 52 MB a second each, and a flush's p99 for making its files was 11 s. Their hosts also took 29 to 47% in that run. The writer now asks for the table's settings first, and that p99 is 2 to 2.5 s.
3. **Now: the store's time for each request, and the tail of deleting.** The slowest flushes wait 6 to 10 s for their packs' uploads, which was not traced to a server.
