# How far the heap may grow between collections

**Decision, which stands.** After each collection Tamp sets how far Go's heap may grow: a lot when it is small, and little when it is huge.

**Problem.** Go's default lets the heap double. A new cluster's few megabytes are then collected constantly, and a replica with 10 GiB live needs 20.
The prototype's figures: starting empty, collection took 26 to 30% of the leader's CPU.

**Options.** A fixed high `GOGC` makes the large heap worse. `GOMEMLIMIT` needs a number that only the operator knows. A ballast fixes the small end alone.
We set the percentage after each collection instead: grow by 256 MiB at least, by the live size up to 2 GiB, and by 30% from 6.7 GiB on.
A quiet process grows only by what it allocates in 10 s, or 32 MiB: an idle coordinator would otherwise fill the 256 too.
Setting `GOGC` or `GOMEMLIMIT` turns this off.

`tamp-lab bench cycle --jobs 60000`, metadata only, three nodes, two alternating rounds on 16 cores shared with other work (load average 30):

| | Jobs/s | Commit p99, ms | Coordinators' CPU, µs a job | Peak RSS, MiB |
| --- | --- | --- | --- | --- |
| `GOGC=100` | 10,000 / 13,927 | 138 / 72 | 339 / 326 | 326 / 318 |
| **Fitted** | 13,242 / 14,752 | 84 / 61 | 288 / 297 | 465 / 467 |

**Choice.** Fitted: 9 to 15% less CPU for 145 MiB. The rates are too noisy to claim more. The large end is arithmetic, and has not been measured.

**A step of 1 GiB (8d9bcf85) was dropped.** It had gained 9% in runs of 4 s with no store, which then hardly collect. With the chain, about 450 MiB is live, so the heap already grows by that much.
In six pairs of `cycle --ship --writers 6000 --duration 12s`, at once on 16 cores each, the ratios of jobs/s were 0.99 / 1.07 / 1.02 / 1.06 / 0.99 / 1.04. Those of peak RSS were 1.10 / 1.02 / 1.09 / 1.22 / 1.03 / 1.07.
That gain is within the noise. By the rule above it would do nothing for a heap of over 1 GiB, or under `GOMEMLIMIT`.
