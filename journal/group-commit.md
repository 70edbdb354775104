# Group commit

**Partly overturned.** Tables still share one log entry, and a result still travels with the next poll. Entries no longer leave without a timer: see [shared rounds](rounds.md).

**What others taught.** PostgreSQL, MySQL and RocksDB all take whoever is waiting when the last flush ends,
and their optional delays default to zero. FoundationDB and RocksDB cap a batch in bytes. TigerBeetle shows that one
core can keep up if batches are large and the apply is cheap. Nomad plans against an optimistic view while
earlier plans replicate. At 500 jobs/s over 4,000 tables, a batch holds about one job for each table, so splitting by
table saves nothing unless the tables' shares ride one write.

**Choice.**

- No timer. An entry leaves as soon as the one before it has committed, and *before* that one is applied,
  so the apply overlaps the next syncs. Grants in flight are held as tentative reservations. On a quick disk it [may now leave sooner](overlapping-entries.md).
- An entry is a flat list of commands. Nothing reads between two of them, so each table's share is atomic
  without any structure of its own, and its version rises once.
- A slot sends its result and its next poll together. Both ride one entry, and a job costs one durable
  round trip instead of two. This needed no new call, only pipelining.
- Admission measures the queue in entries' worth, not in waiting time. A limit of, say, 250 ms would refuse
  every ingest for ever on a disk whose sync takes 300 ms.

## Measured against the alternatives

Commit `eb6d945` has each loser behind the variable `TRADEOFF` (see its `internal/tradeoff`), and `d2e329d` removes them.
These runs are of `eb6d945` with `bd20329` cherry-picked, so that [doors' copies](copies-for-a-slow-leader.md) do not count against a loser.
Designs alternated, with fresh seeds; a cell lists the three rounds in order. Metadata only, three nodes, `--shards 1 --tables 100`.

**The machine was badly overloaded**: other work shared these cores, and the load average is of 32. Compare within a round,
and trust only large ratios. CPU for each job is the steadiest column. None of these rates is Tamp's speed.

`tamp-lab bench commit` on 8 cores, with 80,000 jobs (fewer for slower designs, down to 400):

| Added to syncs | Design | Jobs/s | Commit p99, ms | CPU, µs a job | Load |
| --- | --- | --- | --- | --- | --- |
| 0 | **Group commit** | 11,268 / 14,618 / 14,420 | 102 / 73 / 104 | 104 / 112 / 121 | 113 / 287 / 180 |
| 0 | An entry a job, one in flight | 323 / 381 / 538 | 52 / 23 / 39 | 3,312 / 3,611 / 3,131 | 142 / 280 / 178 |
| 0 | An entry a job, 1,024 in flight | 5,281 / 8,704 / 13,238 | 218 / 146 / 94 | 210 / 195 / 179 | 167 / 265 / 176 |
| 0 | 1 ms window | 9,355 / 20,587 / 20,714 | 156 / 68 / 59 | 127 / 106 / 113 | 179 / 255 / 168 |
| 0 | 5 ms window | 9,301 / 18,864 / 16,270 | 141 / 67 / 81 | 108 / 109 / 111 | 193 / 233 / 183 |
| 0 | 50 ms window | 5,863 / 8,321 / 7,545 | 162 / 86 / 108 | 158 / 121 / 130 | 201 / 216 / 176 |
| 4 ms | **Group commit** | 9,585 / 24,055 / 23,987 | 160 / 49 / 65 | 129 / 107 / 109 | 233 / 205 / 177 |
| 4 ms | An entry a job, one in flight | 111 / 106 / 126 | 46 / 69 / 34 | 6,666 / 7,186 / 6,474 | 257 / 187 / 157 |
| 4 ms | An entry a job, 1,024 in flight | 5,411 / 20,539 / 21,204 | 241 / 48 / 48 | 239 / 173 / 169 | 282 / 177 / 149 |
| 4 ms | 1 ms window | 8,761 / 30,201 / 32,612 | 180 / 44 / 35 | 140 / 106 / 92 | 335 / 167 / 142 |
| 4 ms | 5 ms window | 12,192 / 22,091 / 18,032 | 122 / 56 / 68 | 122 / 104 / 101 | 329 / 166 / 134 |
| 4 ms | 50 ms window | 6,437 / 6,214 / 7,308 | 122 / 142 / 124 | 138 / 159 / 136 | 321 / 172 / 133 |

`tamp-lab bench cycle --rate 500` on 6 cores, for 3 s (1 s for the slowest row with 4 ms). An x did not finish within 40 s:

| Added to syncs | Design | Commit p50, ms | p99 | Start p50, ms | Syncs a job | CPU, µs a job | Load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | **Group commit** | 9.4 / 8.2 / 3.6 | 29 / 31 / 9.3 | 32 / 26 / 11.7 | 0.46 / 0.52 / 1.15 | 2,803 / 4,117 / 5,335 | 103 / 321 / 177 |
| 0 | An entry a job, one in flight | x / x / 2,310 | x / x / 8,716 | x / x / 4,751 | x / x / 9.2 | x / x / 40,598 | 179 / 216 / 134 |
| 0 | An entry a job, 1,024 in flight | 64 / 6.4 / 4.8 | 218 / 27 / 20 | 189 / 21 / 15.2 | 0.14 / 0.71 / 1.17 | 2,184 / 4,880 / 4,426 | 182 / 205 / 133 |
| 0 | 1 ms window | 25 / 5.7 / 6.1 | 115 / 22 / 21 | 81 / 19.2 / 20.0 | 0.21 / 0.66 / 0.64 | 2,162 / 4,855 / 3,806 | 189 / 205 / 132 |
| 0 | 5 ms window | 22 / 8.2 / 7.0 | 101 / 31 / 17.2 | 75 / 25 / 22 | 0.18 / 0.30 / 0.31 | 1,988 / 4,143 / 3,543 | 189 / 198 / 141 |
| 0 | 50 ms window | 53 / 52 / 52 | 72 / 57 / 61 | 148 / 138 / 143 | 0.04 / 0.04 / 0.04 | 2,419 / 3,841 / 3,118 | 193 / 187 / 141 |
| 4 ms | **Group commit** | 23 / 13.9 / 15.5 | 44 / 20 / 112 | 71 / 41 / 48 | 0.18 / 0.29 / 0.22 | 2,805 / 5,014 / 3,316 | 201 / 177 / 148 |
| 4 ms | An entry a job, one in flight | x / x / x | x / x / x | x / x / x | x / x / x | x / x / x | 301 / 168 / 211 |
| 4 ms | An entry a job, 1,024 in flight | 26 / 12.9 / 19.3 | 55 / 27 / 71 | 81 / 39 / 60 | 0.18 / 0.30 / 0.22 | 2,918 / 4,223 / 2,729 | 325 / 175 / 208 |
| 4 ms | 1 ms window | 22 / 14.7 / 17.8 | 42 / 27 / 55 | 65 / 45 / 53 | 0.18 / 0.26 / 0.22 | 3,499 / 4,032 / 2,773 | 335 / 183 / 214 |
| 4 ms | 5 ms window | 21 / 14.5 / 19.2 | 201 / 44 / 35 | 61 / 44 / 57 | 0.17 / 0.26 / 0.21 | 3,644 / 4,156 / 2,167 | 323 / 183 / 212 |
| 4 ms | 50 ms window | 52 / 52 / 52 | 120 / 64 / 71 | 150 / 145 / 150 | 0.04 / 0.04 / 0.04 | 3,154 / 2,978 / 2,094 | 329 / 176 / 205 |

- **One entry in flight for each job is the failure that we set out to remove.** It gave 320 to 540 jobs/s, and about 110 with 4 ms syncs,
  though a result and the next grant still shared an entry. It cannot carry 500 jobs/s with their ingests: five runs of six did not finish.
  Its commit p99 looks good in `commit` only because the slots queue for grants instead.
- **Pipelining recovers most of the rate**, which we had not expected. The log's writer groups whatever entries are waiting, so
  this is group commit one layer down, at 0.006 syncs a job. It costs 1.5 to 2 times the CPU, and gave 47 to 92% of the rate.
  We expected it to win on latency with slow syncs, since a result need not wait for the entry in flight. It did not show: the disk also has one write in flight.
- **A 50 ms window** caps 600 slots at 12,000 jobs/s, and adds itself three times to a job's start.
- **Short windows win something.** Flat out, 1 ms was faster than no window in four rounds of six, by 26 to 44%, and slower in two, by 9 and 17%.
  It needed a fifth fewer syncs, but CPU a job differed little, so the load may explain it.
  On a quiet machine the gain all but vanished (`eb6d945`, 16 cores, `commit --shards 3 --jobs 250000`, alternating): 81,694 / 81,719 / 84,698 jobs/s with 1 ms
  against 71,322 / 81,141 / 81,781 with none, and a p99 of 16.4 / 16.3 / 15.4 ms against 19.8 / 15.7 / 15.0.
  At 500 jobs/s, 5 ms cut syncs from up to 1.15 a job to 0.3, and saved a third of the CPU in the quietest round, for twice the commit p50.

**What no window costs.** At low rates nearly every job pays for a sync of its own, and on a fast idle disk for two.
We keep it: that is capacity which nothing else wants, and it goes away by itself under load.
