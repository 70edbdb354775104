# Stalls, tried again

A model repeated the runs behind several stalls that had not been explained. Each row is one run, on one machine whose load average was 50 to 80 on 32 cores.

| The earlier report | The run | What it showed |
| --- | --- | --- |
| Failover with TLS stalled for 43 to 57 s on a starved machine | `tamp-lab bench failover --fault kill --rate 500 --duration 20s --long-jobs 0`, with and without `--tls`, side by side on 4 cores | The longest stall was 496 ms with TLS and 990 ms without. The earlier runs offered ten times that load. They were not repeated. |
| Commit p99 passed 3 s in chaos | `tamp-lab chaos --minority --crowd --rate 500 --tables 4000`, with 27 faults in 60 s | Commit p99 was 537 ms, and the checker found no late start. |
| An override beside a rolled-back store stalled commits for 7.4 s | `tamp-lab chaos --only override,old-store --seed 1 --rate 100` | It stalled for 7.7 s. The nodes waited 5.9 s for an override, in a fault that began while the store was being swapped, and had a leader 0.5 s after it. While a majority was up, no commit took over 394 ms. |
| Jobs started late near saturation | `tamp-lab bench cycle --writers 60 --flush 200 --rate 0 --duration 20s` | At 8,900 jobs/s the slowest start was 1.4 s. The lab times a start from when its ingest was due, and ingests took up to 775 ms, so this does not show whether a job waited a second beside an idle slot. It stays open. |

Three nodes that shared one core with twelve busy loops still held some commits for as long as the loops ran, which was 14 s. That is the same before and after [the quicker handovers](bugs/a-stuck-or-starved-leader-made-jobs-late.md),
and so, within the noise, is the number of elections: the terms of the 24 shards added up to 86, 86 and 235 before, and 94, 127 and 128 after.

Not repeated: the run of 20,000 jobs/s that filled its disk, and the one run on three machines that did half its usual rate.
