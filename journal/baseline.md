# The reference and the baseline

**Decision.** Gains are measured against the *reference*, commit 2d83e21: the product of the first release (c839efa, plus three optional fields of a file), under the real workload. This stands.

## The reference

**Problem.** The first release's headline, 107,000 jobs/s, timed grants and commits alone. Its `cycle` sent a job's ten files in one call, with keys of 16 bytes,
and its peer was not the strongest. A real writer commits one file a call. So the lab now does that, with keys of 48 bytes, names of 32 and a partition,
`burst` has its uploads and deletes inside the clock, and PostgreSQL has the append-only `slice` schema.

Three alternating rounds on 16 cores of a quiet virtual machine (AMD EPYC), with default settings. All were verified.

| Scenario | Jobs/s | Files retired a second | Commit p99, ms | Coordinators' cores |
| --- | --- | --- | --- | --- |
| `cycle --writers 6000` | 10,155 / 12,578 / 12,749 | 91,392 / 113,198 / 114,743 | 54 / 45 / 46 | 8.5 / 9.0 / 8.7 |
| PostgreSQL `slice`, 6,000 writers | 34,198 / 38,077 / 36,931 | | 19 / 18 / 18 | |
| `cycle`, 1,200 writers | 8,449 / 8,968 / 8,821 | 76,037 / 80,711 / 79,391 | 17 / 14 / 15 | 10.4 / 10.7 / 10.6 |
| PostgreSQL `slice`, 1,200 writers | 18,326 / 18,974 / 18,634 | | 9 / 9 / 9 | |
| `cycle --rate 500` | 497 / 497 / 497 | 4,475 / 4,470 / 4,472 | 3.2 / 3.9 / 3.1 | 8.1 / 8.1 / 8.0 |
| `burst --jobs 6000`, real files, `life_jobs_per_s` | 391 / 375 / 372 | 3,517 / 3,378 / 3,348 | 31 / 27 / 23 | 3.2 / 3.4 / 3.4 |

So the first release ran at 0.30 to 0.35 of the peer with 6,000 writers, and at 0.47 with 1,200.

## The baseline

**Problem.** A gain needs something fixed to be measured against. The tag `baseline`, commit ec89e15, is the first whole system, with one shard.

These runs are metadata only, with default settings, on 16 cores of a virtual machine that ran nothing else. They alternated with 2d31d6a, whose
figures and ratios are in [performance](first-release/performance.md#against-the-baseline). All were verified, with a write amplification of 1.

| Scenario | Jobs/s | Commit p99, ms | Start p99, ms | Coordinators' CPU, µs a job |
| --- | --- | --- | --- | --- |
| `commit` | 32,631 / 30,984 / 22,547 | 30.6 / 32.3 / 63.7 | | 119 / 124 / 148 |
| `cycle` | 19,794 / 14,567 / 15,713 | 48.9 / 73.7 / 59.1 | 142 / 227 / 171 | 239 / 305 / 280 |

A few commits before the tag, on a machine at a load average of 100 to 240, a full `burst --rate 500 --delete-delay 5s` (seed 1304530819) gave 499.7 jobs/s and
a commit p99 of 181 ms. It checked 28,913,639 rows, and the store was exact. `idle` there gave a longest start delay of 65 ms.

**Wrong guess.** We took a machine of our own to be quiet. Its host withheld 0.1 and 0.4 s of CPU in the first pair, 12 and 81 s in the second, and 66 and 137 s in the third.
There the newer `cycle` lost to the baseline. Only the first pair is a clean comparison.

**What the gain is not.** A job costs about the same CPU as it did (107 against 119 µs in `commit`, and 263 against 239 in `cycle`, in the first pair). More cores now work at once.
