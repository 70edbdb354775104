# Did the fixes after the sixth release slow the coordinators?

**No, as far as three runs can tell.** The fixes through 219536b0 added a bound on unsaved changes, comparisons of stores and producers on disk, and none had been timed.

The two builds alternated three times on a virtual machine of 32 cores. The cycle had 16 of them, and the other scenarios ran beside it on eight each. All passed their checks.

| Scenario | Figure | be3313b1 | 219536b0 |
| --- | --- | --- | --- |
| `cycle --ship --writers 6000 --duration 30s` | Jobs/s | 18,662; 23,621; 22,680 | 21,611; 24,091; 21,529 |
| | Coordinators' CPU for a job, µs | 545; 428; 448 | 466; 427; 459 |
| `list --duration 8s` | A listing's median, ms | 2.8; 1.8; 2.9 | 2.3; 1.7; 1.9 |
| | Its p99, ms | 102; 99; 11 | 13; 17; 24 |
| | A whole table, million files a second | 1.26 to 1.44 | 1.29 to 1.45 |
| `cycle --rate 500 --clients 600 --ship` | Coordinators' CPU for a job, ms | 3.7; 3.6; 4.3 | 3.5; 4.2; 3.9 |
| | A listing's median, ms | 4.3; 3.7; 4.2 | 3.9; 3.8; 3.9 |
| `failover`, at 5,000 jobs/s | The stall after a kill, ms | 420; 104; 73 | 70; 108; 86 |
| | The stall after a freeze, ms | 443; 426; 441 | 406; 377; 381 |
| `idle` | Share of a core | 5.6; 5.3; 5.4% | 4.9; 5.2; 4.9% |

The host kept the first run of be3313b1 waiting the longest, which probably explains its poor figures. The sixth release had earlier done 27,400 to 29,200 jobs/s on a machine of its own, in runs of 55 s.
No profile was taken, since there was no regression to explain.

A later build, 533ca6cd, had the machine to itself for runs of 20 s. It did 25,214, 26,422 and 25,380 jobs/s, against be3313b1's 21,220, 26,389 and 26,224.
Its median is 3% lower, and its CPU for a job 4% higher, at 409 µs against 393. Both lie within be3313b1's range, but one slow run makes that wide, so a loss of that size is not ruled out.
