# Earlier figures of the cycle

These were measured on earlier builds, with no store, by [the manual's method](../docs/performance.md). They have not been repeated since.

## On separate machines

Each coordinator and each lab had a virtual machine of 8 cores, with round trips of 2 to 4 ms through software tunnels. These machines were slower and noisier than the single one.

| Three coordinators, in runs of 12 s | Jobs/s | Files retired a second | Commit p99, ms | PostgreSQL: jobs/s; p99 |
| --- | --- | --- | --- | --- |
| 6,000 writers | 31,100 to 35,400 | 280,000 to 318,000 | 44 to 52 | 20,000 to 23,200; 34 to 40 |
| 1,200 writers | 10,600 to 13,000 | 95,000 to 117,000 | 21 to 27 | 6,200 to 7,600; 25 to 32 |
| 120 writers, with flushes of 200 | 38,300 to 40,100 | 344,000 to 361,000 | 83 to 93 | 23,500 to 26,400; 45 to 52 |

Both systems had 1,200 slots. Tamp's load came from two machines, and PostgreSQL's from one.

More machines were loaded by more labs, each with its own 4,000 tables. These are runs of 16 s, which were stopped before their checks, and [another entry](scaling-to-24.md) has the method and the limits.

| Machines | Jobs/s | Files retired a second | Slowest start at 80% of that rate |
| --- | --- | --- | --- |
| 3 (six runs) | 30,400 to 39,700 | 326,000 | Not measured |
| 9 (two runs) | 85,800 to 86,900 | 777,000 | 0.3 s |
| 24 (two runs) | 115,500 to 134,100 | 1,120,000 | 0.4 s |

At 20,000 jobs/s, [growing from three members to nine](moving-seats.md#evidence) took 13 to 16 s, and shrinking back 23 to 26 s, in two runs. The slowest commit took 196 ms, and no attempt was redone.
At 15,900 jobs/s on three, in one run each, commits stalled for 103 ms when a node was killed, and for 403 ms when one went silent.

## On one machine

These are metadata only. Some ran two at a time, each on cores of its own.

| Scenario | Figure | Tamp | The first release |
| --- | --- | --- | --- |
| `cycle --rate 500 --clients 12` | Cores of the three coordinators | 1.4 to 1.6 | 8.0 to 8.1 |
| | Commit p99; start p99 | 14 ms; 25 ms | |
| `cycle --writers 1` | Jobs/s, of nine files retired | 63 to 71 | 35 to 40 |
| `idle` | Share of a core | 3.5 to 4.1% | |
| `failover`, at 4,300 jobs/s | Stall when a leader is killed | 32 to 51 ms | |
| And `--fault pause` | Stall when it goes silent | 383 to 423 ms | |
| `hot-table` | 10,000 results for one table | 173 to 193 ms | 181 to 196 ms |

Grants and commits alone (`commit --jobs 200000`) run at 96,100 to 97,500 jobs/s, which retire 673,000 to 683,000 files a second. The first release did 75,400 to 95,300.
