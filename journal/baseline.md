# The baseline

**Problem.** A gain needs something fixed to be measured against. The tag `baseline`, commit ec89e15, is the first whole system, with one shard.

These runs are metadata only, with default settings, on 16 cores of a virtual machine that ran nothing else. They alternated with 2d31d6a, whose
figures and ratios are in [performance](../docs/performance.md#against-the-baseline). All were verified, with a write amplification of 1.

| Scenario | Jobs/s | Commit p99, ms | Start p99, ms | Coordinators' CPU, µs a job |
| --- | --- | --- | --- | --- |
| `commit` | 32,631 / 30,984 / 22,547 | 30.6 / 32.3 / 63.7 | | 119 / 124 / 148 |
| `cycle` | 19,794 / 14,567 / 15,713 | 48.9 / 73.7 / 59.1 | 142 / 227 / 171 | 239 / 305 / 280 |

A few commits before the tag, on a machine at a load average of 100 to 240, a full `burst --rate 500 --delete-delay 5s` (seed 1304530819) gave 499.7 jobs/s and
a commit p99 of 181 ms. It checked 28,913,639 rows, and the store was exact. `idle` there gave a longest start delay of 65 ms.

**Wrong guess.** We took a machine of our own to be quiet. Its host withheld 0.1 and 0.4 s of CPU in the first pair, 12 and 81 s in the second, and 66 and 137 s in the third.
There the newer `cycle` lost to the baseline. Only the first pair is a clean comparison.

**What the gain is not.** A job costs about the same CPU as it did (107 against 119 µs in `commit`, and 263 against 239 in `cycle`, in the first pair). More cores now work at once.
