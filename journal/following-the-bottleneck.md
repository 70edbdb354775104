# From a tie with PostgreSQL to more than twice its rate

**Superseded.** This is how the first release sped up grants and commits alone. The bitmaps remain; the log and the loops were [rebuilt](rounds.md), and [the whole cycle](baseline.md) is now the measure.

**Problem.** The first whole system already had the prototype's known leads built in: one durable round trip a job,
packed records, batched messages. It did 29,600 jobs/s on `commit`, where batched PostgreSQL did 25,000 to 36,000.
A profile showed why: the shard's one goroutine was nearly always busy, at 20 µs a job in the apply on every replica,
while the 16 cores were two thirds idle.

All rates are `tamp-lab bench commit`, metadata only, on 16 cores of an otherwise idle virtual machine. Each step ran on a
fresh machine, and the same build varied by 10% and once by 35%, so only neighbours in one row compare well.

| Step | Jobs/s | Kept |
| --- | --- | --- |
| One shard, with the reader below | 29,600 | |
| Reservations and hints in bitmaps; pages scanned by bytes; a table's jobs side by side | 45,800 | yes |
| Results checked and packed at the door; inputs share their page | 44,000 / 41,400 / 46,900; later 51,700 / 49,300 / 54,100 | yes, see below |
| Three shards, before and after a session stays with one shard for 50 ms | 64,300 and 69,200, then 69,600 / 72,800 / 69,300 / 78,300 / 75,300 | yes |
| 2 MiB memtables against 16 MiB, alternating | 73,100 / 80,000 / 81,700 against 68,200 / 69,500 / 73,900 | yes |
| Data on a memory disk, in the same rounds, to see what syncs cost | 79,300 / 85,800 / 92,100 | a probe |
| Two entries in flight against one | 67,700 / 81,600 against 78,300 / 75,300 | no |
| A door prefers the shard that its own node leads | 69,600 / 83,600, in the same rounds | no |
| Both | 82,900 / 82,300 | no |
| Huge pages for the heap against none (one shard) | 42,400 / 47,200 against 44,000 / 41,400 | no |
| The loop pinned to a thread | 42,600 / 48,800, in the same rounds | no |
| 1 KiB pages | 42,400 / 44,500, in the same rounds | no |
| Profile-guided compilation against none | 79,200 / 83,300 / 77,000 against 76,300 / 88,900 / 87,300 | no |

The switches for entries in flight, local shards, huge pages and the pinned thread are in 4562298. Preferring the local shard saved
about a tenth of the CPU, but a shard whose leader has few workers would starve.

## What the apply was doing

A job made about 14 operations on small trees keyed by cell and position (reserved spans, tentative spans, hints), each through a comparison
function with 48-byte items, and five searches of the page tree. It decoded every record that it passed. Positions are dense and unique in a
table, so the three small trees became bitmaps, and hints a queue whose entries are cancelled by clearing a bit. That took the leader's serial
work from 22 to 11 µs in `BenchmarkJob`, side by side.

## Wrong guesses

- **The estimate.** On paper the apply was 3 µs a job. It was 20. A dependent load that misses the caches takes 260 to 360 ns on these machines,
  and even with one warm table the job took 15 µs. Nothing about the layout could be trusted until it was profiled.
- **That it was all cache misses.** Fetching a page's lines at once changed nothing alone (21.1 against 21.0 µs). It was mostly instructions.
- **That packing results at the door would speed up `commit`.** With one output a job, the gain is inside the noise. It stays because it takes
  decoding and checking of every ingested file off every replica's loop, which was a fifth of that loop's time in a profile of `cycle`.
- **That Pebble did not matter.** It took little CPU, but it reuses a write-ahead file only after a flush, so with 16 MiB memtables a whole run
  synced new files, and each such sync also writes the file's size.
- **That the machine we worked on could time anything.** Under a load average of 200, formatting a number appeared to take 260 ns.

## What limited it then

Nothing is saturated: about 11 of the 16 cores are busy. With 600 slots in a closed loop, the rate is 600 divided by a job's round trip of 7 ms,
which is two entry periods and six network hops. The profile is flat: the apply, three times over, is a third of the coordinators' CPU, and
system calls, allocation and the scheduler are most of the rest. On 2 cores the same job costs the coordinators 54 to 66 µs, against 110 on 16,
so about half of the cost is waking and moving between cores. [The next steps](where-a-round-trip-goes.md) started from there.

## A gain that blinded a test

After the memtables shrank, adding 4 ms to every sync changed nothing: 78,800 jobs/s. That was too good. The delay is injected with Pebble's
`errorfs`, which does not wrap a file that it reuses, so it had stopped applying after a log's first few megabytes. The slow-disk faults of the
chaos runs and the power cuts of one test had gone soft with it. Only a figure that should have moved gave it away. The injector now wraps
reused files, and a test says so.
