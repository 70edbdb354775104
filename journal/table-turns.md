# Tables take turns

**Partly overturned.** Tables still take turns in the batcher, but [share slots by time](sharing-slots-by-time.md).

**Problem.** 10,000 results for one table must not hold up the others, and its backlog must not take every worker.

Commit `eb6d945` has the losers behind `TRADEOFF`. The method is that of [group commit](group-commit.md#measured-against-the-alternatives):
`tamp-lab bench hot-table --shards 1 --duration 3s` on 8 cores, with three alternating rounds in each cell. Other work overloaded
the machine, most of all in the first round; the load average is of 32 cores. In every run, each duplicate and late result got its own verdict and sank nothing.

## Grants

| Added to syncs | Design | Cold start p50, ms | p99 | Cold jobs during the backlog | Backlog granted in, ms | Load |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | **Turns** | 406 / 22 / 42 | 688 / 196 / 237 | 381 / 419 / 406 | 1,928 / 1,124 / 1,235 | 141 / 160 / 65 |
| 0 | A table until it has no job | 1,876 / 627 / 782 | 2,327 / 1,044 / 1,163 | 38 / 11 / 20 | 2,313 / 1,041 / 1,159 | 210 / 119 / 89 |
| 4 ms | **Turns** | 502 / 52 / 56 | 889 / 270 / 289 | 495 / 442 / 431 | 2,660 / 1,324 / 1,346 | 205 / 103 / 85 |
| 4 ms | A table until it has no job | 1,761 / 786 / 1,704 | 2,023 / 1,210 / 2,023 | 277 / 39 / 150 | 2,045 / 1,207 / 2,019 | 175 / 68 / 99 |

First come, a cold job waits for the whole backlog, however long that is. Turns cost the hot table the slots that the cold ones use: 6 to 10% longer
in the three pairs with like loads. The p99 of 200 ms that remains is probably the backlog's own ingests in the log; we did not trace it.

## The batcher

| Added to syncs | Design | `hot_ms` | Cold commit p50, ms | p99 | Load |
| --- | --- | --- | --- | --- | --- |
| 0 | **Turns** | 400 / 178 / 191 | 98 / 8.4 / 9.5 | 151 / 81 / 96 | 141 / 160 / 65 |
| 0 | One queue | 540 / 166 / 202 | 252 / 3.8 / 12.5 | 350 / 130 / 160 | 160 / 142 / 75 |
| 0 | One queue, uncapped entry | 307 / 130 / 145 | 147 / 2.9 / 8.3 | 271 / 100 / 115 | 221 / 127 / 79 |
| 4 ms | **Turns** | 692 / 157 / 181 | 206 / 13.3 / 16.0 | 349 / 75 / 99 | 205 / 103 / 85 |
| 4 ms | One queue | 201 / 135 / 179 | 77 / 13.9 / 16.5 | 153 / 107 / 140 | 176 / 91 / 80 |
| 4 ms | One queue, uncapped entry | 457 / 131 / 270 | 208 / 13.5 / 130 | 367 / 113 / 198 | 155 / 82 / 90 |

With one queue, a cold result waits for most of the volley. Turns cut the p99 by only about a third in the quieter rounds, and missed the target of 50 ms in every run.
An uncapped entry was often the quickest for the hot table, and took nothing like the seconds that we had feared.

## Why turns were not enough

We had reasoned that an entry applies in 10 ms, so a burst adds 10 ms. But here 2,048 results took about 30 ms, and a cold result waits for up to three entries:
the one being applied, the one in flight and its own. Turns put it in the next entry, and the hot table still filled that.

So a table now gets at most 512 commands of an entry. On 10 cores, with `--duration 2s --tables 400` (the x ran out of our 40 s while preparing):

| Added to syncs | Design | `hot_ms` | Cold commit p50, ms | p99 | Load |
| --- | --- | --- | --- | --- | --- |
| 0 | Turns | 385 / 182 / 143 | 135 / 17.0 / 2.3 | 172 / 97 / 67 | 128 / 304 / 171 |
| 0 | **Turns, and a cap** | 348 / 193 / 239 | 36 / 16.0 / 23 | 121 / 36 / 58 | 180 / 274 / 162 |
| 4 ms | Turns | 400 / 155 | 112 / 12.2 | 213 / 84 | 282 / 227 |
| 4 ms | **Turns, and a cap** | x / 171 | x / 14.8 | x / 31 | 347 / 183 |

The cap means four times the syncs for a table's burst, which would limit a lone table on a slow disk for nobody's good. So it is lifted once a
table has had the batcher to itself for 16 entries. That form, `c115cd4`, run alone a few minutes later:

| Added to syncs | Design | `hot_ms` | Cold commit p50, ms | p99 | Load |
| --- | --- | --- | --- | --- | --- |
| 0 | **As shipped** | 180 / 147 / 141 | 6.3 / 1.80 / 1.74 | 46 / 35 / 26 | 80 / 69 / 65 |
| 4 ms | **As shipped** | 183 / 145 / 173 | 7.3 / 1.85 / 2.5 | 51 / 33 / 27 | 71 / 66 / 65 |

In the three later pairs the cap made the volley 6, 10 and 68% longer. One very hot table beside a trickle of others is held to 512 commands a sync.

## Listing one cell of a large table

A p99 of 17.7 ms had been seen, against a target of 10. We looked for a cost that grows with the table, and found none.
`tamp-lab bench list --shards 1 --duration 5s`, on 12 cores:

| Design | Listing p50, ms | p99 | Load |
| --- | --- | --- | --- |
| 2 million files | 2.1 / 1.47 / 2.3 | 11.1 / 8.6 / 10.5 | 153 / 131 / 109 |
| 20,000 files | 1.82 / 1.93 / 2.3 | 9.8 / 9.5 / 10.1 | 148 / 123 / 107 |

A table of a hundredth the size has the same tail, so we put it down to the machine, and changed nothing. A listing waits for a round of heartbeats,
and so for the scheduler in three processes. The target has yet to be shown on a quiet machine.

## Slowing writers that are ahead of their jobs

On one cell, writers outrun the slots, and every listing pays for the runs that pile up. So d4e268f gave a table only 128 ingests an entry while its jobs waited for slots. It is removed.

| Three nodes | Slowed | Not slowed |
| --- | --- | --- |
| `cycle --duration 5s --tables 1 --cells 1`, in turn on 16 shared cores: jobs/s | 11,857 / 23,585 / 25,413 | 11,679 / 21,261 / 22,445 |
| Its commit p99, ms | 120 / 46 / 42 | 113 / 72 / 58 |
| One table, no workers, 4,000 writers, 20 ms syncs: ingests/s, and their commit p99 | 3,142; 749 ms | 16,884; 177 ms |
| The same with 100 ms syncs | 800; 3,560 ms | 8,231; 817 ms |

The audit found the last two rows. A cap for each entry is a cap on the rate, and it falls with the disk's speed. It also held back finished uploads with no throttling reported, against promise 8.
Slowing only while entries take under 10 ms kept the gain (15,246 / 22,526 / 24,809), but a tenth on one shape does not buy a rule that delays results.
