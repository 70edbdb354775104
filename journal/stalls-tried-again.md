# Stalls, tried again

A model repeated the runs behind several stalls that had not been explained. Each row is one run, on one machine whose load average was 50 to 80 on 32 cores.

| The earlier report | The run | What it showed |
| --- | --- | --- |
| Failover with TLS stalled for 43 to 57 s on a starved machine | `tamp-lab bench failover --fault kill --rate 500 --duration 20s --long-jobs 0`, with and without `--tls`, side by side on 4 cores | The longest stall was 496 ms with TLS and 990 ms without. The earlier runs offered ten times that load. They were not repeated. |
| Commit p99 passed 3 s in chaos | `tamp-lab chaos --minority --crowd --rate 500 --tables 4000`, with 27 faults in 60 s | Commit p99 was 537 ms, and the checker found no late start. |
| An override beside a rolled-back store stalled commits for 7.4 s | `tamp-lab chaos --only override,old-store --seed 1 --rate 100` | It stalled for 7.7 s. The nodes waited 5.9 s for an override, in a fault that began while the store was being swapped, and had a leader 0.5 s after it. While a majority was up, no commit took over 394 ms. |
| Jobs started late near saturation | `tamp-lab bench cycle --writers 60 --flush 200 --rate 0 --duration 20s` | At 8,900 jobs/s the slowest start was 1.4 s. The lab times a start from when its ingest was due, and ingests took up to 775 ms, so this does not show whether a job waited a second beside an idle slot. See below. |

## Near saturation, slots are not idle

Promise 9 is broken only if a job waits a second beside an idle slot, and that slot's poll then waits a second too. So the run above was repeated four times with a patched client that timed every poll.
At 9,900 to 13,200 jobs/s, the slowest starts were 1,078, 962, 1,192 and 1,166 ms. The longest polls were 813, 487, 519 and 507 ms. The jobs waited for their ingests and for busy slots: 60 writers keep up to 12,000 jobs before 600 slots.
The starts of 13 s on 24 machines were timed the same way by the lab, and were not repeated.

## Starved nodes

Three nodes that shared one core with twelve busy loops held some commits for as long as the loops ran, which was 14 s, before and after [the quicker handovers](bugs/a-stuck-or-starved-leader-made-jobs-late.md).
`tamp-lab bench cycle --listings 0` was run that way at two rates, once each:

| Jobs/s offered | Cores used before the loops, and beside them | Slowest commit | Slowest start |
| --- | --- | --- | --- |
| 20 | 0.7; 0.25 | 348 ms | 315 ms |
| 500 | 1.1; 0.26 | 9.9 s | 11.5 s |

So the same starvation keeps the bounds under a load that fits. At 500 jobs/s only about 16 a second finished, and there were some 35 elections among 24 shards.
No attempt was redone, the backlog was gone 4 s after the loops ended, and the final check passed. But overload must not delay results, so this was [a bug](bugs/starved-nodes-delay-results.md).

## Slow links

This one was a bug: [a large commit choked one door after another](bugs/a-large-commit-choked-one-door-after-another.md). [Other tables waited behind it](bugs/a-large-entry-holds-up-a-slow-link.md). The largest commit needs 3.4 s to cross two links of 10 Mbit/s, so no design keeps 3 s there.

## Half the usual rate, once

One run on three machines with 1,200 writers did 2,400 jobs/s where another did 5,000. No promise covers a rate above 500. Four runs of `cycle --writers 1200 --rate 0` on one busy machine did 4,100 to 11,100 jobs/s.
None had a second with under 3,100 jobs, a commit over 141 ms or a start over 191 ms. That run's cause stays unknown.

## Twenty million files, checked

The long run at that size had been stopped before its final check. `tamp-lab bench scale --rate 2000 --listings 1000 --duration 90s` kept the size, with 100,000 tables and 20,000 slots, at a tenth of the load.
Commit p99 was 29 ms, and the slowest start 252 ms. A node then lost its disk under load, with starts of up to 770 ms, and all were killed and restarted. Every table was right through each node.
That is the lab's own check of files, rows and digests. The history checker has not run at this size.

Not repeated: the run of 20,000 jobs/s that filled its disk.
