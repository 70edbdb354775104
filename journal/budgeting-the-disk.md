# What should a worker do with a job that outgrows its disk?

**Decision.** A worker budgets `TMPDIR` as it does memory, and hands back a job that cannot fit, so that the cluster makes it smaller.

**Problem.** Ten Parquet files of 23 MB met 150 MB of scratch. The full disk counted as the worker's fault, so the same job came back. In 60 s, 12 attempts fetched ten times the table and merged nothing.

| Option | Result |
| --- | --- |
| Stream Parquet inputs | Not built. A merge by columns reads here and there, so a file would be fetched twice, once for its checksum. It would not help outputs, or `--exec`. |
| Declare the disk in polls, as memory is | Not built. Free space changes as other programs use it, and the planner would have to guess each format's need. |
| Measure the disk for each job, and answer `NO_ROOM` | Chosen. The same table is one run after 17 to 20 s. |

A job gives two figures. What it is sure to need decides whether it is refused, so an estimate that is too high never stops a merge. What it may need decides whether it waits for others.
An estimate can also be too low, so a job that fills the disk mostly by itself is handed back in the same way.

A disk that something else has filled, with under 16 MiB left, stays the worker's fault. Otherwise one broken machine would have the whole fleet's jobs made smaller.

**What is left.** That trial still took 41 attempts, and fetched 9.8 times the table. Eight of them were refused before any fetch. Each of its files has one row group, so a slice fetches all of every input, and the cell was planned whole four times.
