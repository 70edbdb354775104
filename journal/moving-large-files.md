# Moving large files, and what is left of a merge

**Decision, which [cheaper requests](requests-on-the-callers-goroutine.md) and [larger parts](the-bill-for-a-backfill.md) have since changed in part.** A merge streams each large input through one request, and uploads an output from where it lies while it writes the next. Every request goes through net/http's own transport.
This overturns the client's own pool of connections in [cheaper requests](real-files.md), and the windows and part buffers of [sstables](sstables-by-blocks.md) and [Parquet](parquet-by-columns.md).

## The problem

Wide sstable rows merged at 1.1 to 1.3 times Pebble's speed, where the goal was 1.5. Ten files of 62 MB took 223 requests, where it was 138. A store 30 ms away cost 40%.
A profile showed an output copied three times and summed three times, each input fetched in a dozen ranges, and the merge standing still during each upload.

## What changed

`tamp-lab bench merge --shape wide`, which is 200 MB. The first three rows are three alternating runs on a quiet virtual machine, beside twelve other merges.

| | Before, f2d5659 | After, 31f43a3 and later |
| --- | --- | --- |
| The worker's CPU, s | 1.27 / 1.08 / 1.16 | 1.10 / 0.99 / 1.18 |
| Pebble's, in the same runs | 1.62 / 1.24 / 1.44 | 1.68 / 1.15 / 1.52 |
| The job's time, s | 2.61 / 1.39 / 1.49 | 1.33 / 1.16 / 1.33 |
| Requests | 168 | 37 |
| Requests for 620 MB | 223 | 69 |
| Time in which the worker did not compute, s; with `--store-delay 30ms` (one or two runs) | 0.56; 1.3 | 0.3; 0.55 |

- **Reads.** Reads that go on from each other share a request, and the socket's buffer is the read-ahead. Windows of 16 MiB would have met the count of requests too, with twice the memory.
  The price is a request that stays open for each run of a merge. Taking 64 KiB from it at a time cost 13% of the worker in the kernel, 256 KiB 10% and 1 MiB 8%, on loopback.
- **Writes.** Parts are 16 MiB and nine go at once, since they need no buffers. The object's CRC32C is joined from its parts'.
- **A fault.** Parquet's copy timed only the call that opens an input, which sends nothing. So every store looked close, and small files were fetched in turn from a distant one.

## The floor on wide rows

The gain in CPU is about 5%, and **1.5 times Pebble is still missed**: 1.5, 1.2 and 1.3. Snappy's encoder does 530 MB/s on these blocks, and with its decoder takes over 40% of the worker.
Pebble pays the same. The sockets take 14%, which Pebble, on local files, does not pay, and nothing else is over 4%.

| Tried | Result |
| --- | --- |
| Encoding each half of a block apart, so that the encoder's table fits the first cache | 3% faster and 1.5% larger on wide rows; no faster and 7% larger on small ones |
| golang/snappy in place of S2's encoder | The same on wide rows, and 19% slower on small ones |

## Parquet

Its CPU did not change beyond the noise. In the same runs, times the fastest of pyarrow, DataFusion and polars:

| Shape | Finely interleaved | In stretches | MB/s for each core |
| --- | --- | --- | --- |
| Narrow | 2.3 / 2.8 / 2.7 | 2.0 / 2.7 / 2.2 | 43 to 86 |
| Strings | 1.8 / 1.7 / 1.6 | 1.8 / 1.7 / 1.7 | 48 to 60 |
| Nested | 2.7 / 2.5 / 2.9 | 2.9 / 2.5 / 2.5 | 61 to 68 |
| 200 columns | 2.8 / 2.5 / 2.8 | 2.8 / 2.4 / 2.8 | 117 to 130 |

Three shapes of 2 million rows that were not tuned for, with Snappy, beside pyarrow's sort alone: 40 disjoint files 2.9 / 2.3 / 3.6, a time as the key 2.9 / 3.4 / 2.1, and a random text as the key 1.8 / 2.0 / 1.4.
On strings, Zstandard's encoder and decoder are nearly half of the worker. Four ideas gained nothing that could be measured, and none was kept:

| Idea | Why not |
| --- | --- |
| Huffman codes alone for pages whose repeats do not pay, such as hex digits | The library already passes over such pages quickly. Its time goes into texts that do repeat. |
| A mask of misses in the dictionary's probe, in place of a list | The cost is missed caches, and not stores that wait for loads |
| Counting the places that the sort stores at, for the same wrong reason | 4% of the profile before and after |
| Reusing the pages of text keys | A third fewer bytes allocated, and no less time |

## The client's own pool of connections

It had halved the client's CPU in a loop of requests, and still does with four processors: 3.3 to 3.7 ms a job against 4.1 to 7.4. With one, which a lightly loaded worker has, it was 2.9 to 3.6 against 3.7 to 4.1.
The whole job hardly noticed. `burst --jobs 8000`, alternating on 16 cores of a quiet virtual machine:

| | Jobs/s until the garbage is gone | Until the last commit | Workers' ms a job | Writers' |
| --- | --- | --- | --- | --- |
| Our own pool, which 8a06781 removed | 743 / 745 / 753 | 948 / 1,126 / 1,144 | 3.3 / 2.7 / 2.7 | 2.2 / 2.1 / 2.0 |
| **net/http** | 766 / 743 / 748 | 1,123 / 1,073 / 1,060 | 2.7 / 2.9 / 2.8 | 2.3 / 2.5 / 2.4 |

Five percent of a figure that is not the main one does not pay for an HTTP client of our own.

## A worker's memory

`--memory` budgeted the jobs, and the process was allowed a quarter more and its code. Eight jobs at once with `--memory 300MiB` reached 432 MiB. The flag is now for the whole process.
With 40 MiB set aside for the program, eight Parquet jobs of 30 to 70 MB reached 327 MiB. An idle one takes 72, so that is what is set aside.

## Power cuts

[The earlier cuts](real-files.md#power-cuts) were repeated on the present store, with objects of up to 17 MiB. Three came on a disk that the writers had filled, and three under load with room to spare.
Of 893,000 acknowledged writes to 793,000 keys, none was lost, and no object was torn. The longest start after a cut took 7.5 s.

## Small files, and another store

`burst --jobs 10000` at a67b29c, alternating with the reference on 16 cores of a quiet virtual machine:

| | Jobs/s until the garbage is gone | Files retired a second | Workers' ms a job |
| --- | --- | --- | --- |
| The reference, 2d83e21 | 336 / 333 / 408 | 3,025 / 2,998 / 3,669 | 6.0 / 5.2 / 4.4 |
| Tamp | 889 / 862 / 962 | 8,005 / 7,754 / 8,654 | 2.8 / 2.7 / 2.4 |

That is 2.6, 2.6 and 2.4 times, so **three times is still missed.** Two seconds of the eleven come after the last commit, and half of that is the delete delay. Until then the cores are nearly full, and no part of a profile stands out.
At `--jobs 3000 --rate 500`, on 12 cores of a shared machine, commit p99 was 40 and 54 ms while deleting, and 28 and 37 ms with no deletes.

MinIO, with its folder in memory and on the same 12 cores, shows what is left without `tamp store`. These are three alternating runs, with 2,500 jobs on 400 tables, and one job of ten 20 MB sstables that includes its reading back:

| | Jobs/s until the garbage is gone | Workers' ms a small job | The large job's CPU, s | Its time, s |
| --- | --- | --- | --- | --- |
| The first release | 193 / 199 / 189 | 10.2 / 9.5 / 10.5 | 2.28 / 2.20 / 2.40 | 2.37 / 2.31 / 2.55 |
| Tamp | 237 / 231 / 220 | 6.9 / 6.8 / 7.1 | 1.65 / 1.64 / 1.42 | 1.84 / 1.83 / 1.63 |

So on another server small jobs gain 1.2 times, since the store's front and journal are most of the 2.6, and workers save about 30% of their CPU on small and on large jobs.
