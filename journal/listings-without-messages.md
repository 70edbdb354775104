# Listings without messages

**Decision.** Listings are encoded from packed runs and decoded by hand, as are a session's commits. That stands. The memo of encoded pages, below, was removed in b094b7a.

Measured apart at last (`go test ./internal/node/codec -run XXX -bench Decode`, one core, `GOGC=off GOMEMLIMIT=128MiB`), a listed file takes 190 to 210 ns by hand and 330 to 400 in the generated code,
and a commit 180 to 220 ns against 520 to 800. Once a cell's newest runs were kept in slabs, one cell did 9,600 / 10,800 / 11,400 jobs/s with the memo and 10,000 / 10,600 / 10,600 without.
It still saved up to 14% of the CPU there, in a workload that following serves better.

**Problem.** `cycle --tables 1 --cells 1` did 6,000 jobs/s with its 1,000 listings a second, and 27,500 without. Each listing is the whole cell.

**How large is the cell?** The first suspect was the policy. It is the workload: 600 running jobs alone hold 6,000 runs, and 1,200 writers outrun 600 slots.
With five listings a second the cell grew from 18,000 runs to 127,000 in 5 s, and then drained to 609. With 1,000 it stayed between 1,000 and 13,000, because listing
slowed the writers too. So the lab asks for several million files a second, and more as listing gets cheaper. No encoding makes that free.

**Where the time went.** Listing took 79% of the lab's CPU and 58% of a node's, and about half of that was allocation. The node unpacked each run into messages only to marshal
them, and the generated decoder made seven objects for each file. The lab's own checks were under 2%.

| Option | |
| --- | --- |
| Have the lab follow changes | A lighter workload; and the cell turns over between one client's listings |
| Cache a version's bytes on the node | By estimate a version serves only three listings on each node, and the client's share stays |
| **Encode from packed runs, and decode into blocks** | Two pieces of code that know the field numbers |

Only the last was built. In-process readers decode the same bytes, so every catalog test and simulated seed checks the encoder. A fuzz test holds the decoder
to the generated one, to which it leaves any field that it does not know.

Alternating runs on 16 cores of a busy machine:

| | Before | After |
| --- | --- | --- |
| Jobs/s, the change alone on ef66c3e | 4,380 / 3,910 / 2,891 | 11,040 / 17,388 / 17,789 |
| Jobs/s, ea55455 against 91788c3 | 15,906 / 11,812 / 14,493 | 19,576 / 23,969 / 24,134 |
| Listing p99 in those, ms | 479 / 518 / 537 | 174 / 144 / 170 |

The two rows are of different minutes, and the second has cheaper commits and pooled buffers on both sides. Without listings, one run of 91788c3 did 39,154.

**Cost.** A run keeps the memory of its whole part alive. A follower would have kept a part for each long-lived run, so it copies the runs of each change.

## Remembering encoded pages

One cell then stood at 42% of PostgreSQL's rate. A version's bytes serve few listings, but most *pages* outlast a version. So 50374d9 encodes a page at a time and keeps
up to 16 MiB of the results on each node, and a client's runs point into the message instead of into copies.

`cycle --duration 4s --tables 1 --cells 1`, by [the same method](overlapping-entries.md) as for overlapping entries:

| | Jobs/s | Commit p99, ms | Coordinators' CPU, µs a job |
| --- | --- | --- | --- |
| Before, be25f4f | 15,500 / 18,200 / 15,100 | 106 / 69 / 95 | 533 / 443 / 531 |
| The group, 2e25ae1 | 20,900 / 21,000 / 20,600 | 43 / 41 / 44 | 337 / 324 / 336 |
| Without the memo alone | 20,200 / 21,300 / 19,200 | 45 / 46 / 52 | 385 / 365 / 401 |
| Without [slowed ingests](table-turns.md#slowing-writers-that-are-ahead-of-their-jobs) alone | 18,800 / 19,300 / 19,300 | 64 / 69 / 72 | 372 / 356 / 366 |
| A later series: be25f4f | 16,800 / 15,000 / 14,100 | 84 / 115 / 96 | 483 / 517 / 564 |
| And 556b75e, which slows no ingests | 22,000 / 19,600 / 18,700 | 56 / 64 / 68 | 305 / 338 / 360 |

The memo was a close call. Over these and six more pairs it added 5% to the rate in the median, and lost three. It stays because it saved 9 to 20% of the CPU in all nine.
We did not separate the decoder from encoding by pages.

Write amplification rose from 3.5 to 3.7. The old code also reaches 3.75 when it runs faster, without listings: a cell that takes more rows has more levels. Every run had 10 inputs a job.

Slowed ingests, since removed, withheld no grants: the rule saw neither claims nor results, and no call was throttled. A counter showed that it never applied at 500 jobs/s, on 4,000 tables,
one table or one cell. Shares of 64 and 32 in place of 128 changed the median of six runs by under 4%.

**What limits it.** Without listings one cell does about 27,000 jobs/s, on the one core of its leader. The listings cost the rest: in one profile they were
a third of the lab's CPU, in the process that also holds the workers, and a sixth of the nodes' before any socket call.
