# The cycle on three machines

**Decision (stands).** Replicas answer frames and syncs on the goroutine that has the news, followers apply in batches, and a busy door's batch is cut with no second wait.
Peers stay on gRPC, uncompressed, and the log stays in the page cache. This changes the pacing in [Shared rounds](rounds.md). The goal of twice PostgreSQL is not reached: [the result](#the-result) is 1.5 to 1.7 times.

## The problem

On three machines of 8 cores, with the load on two more, `cycle` did 15,700 jobs/s with 6,000 writers and 6,400 with 1,200. PostgreSQL with the `slice` schema did about 22,000 and 6,900.
Writers wait for their answers, so the rate is a tenth of the writers over one ingest's latency.

These were virtual machines whose traffic goes through software tunnels, with an idle round trip of 2 to 4 ms. Their hosts had other tenants: the same build took from 350 to 490 µs of CPU a job within an hour.
Unless a figure says otherwise it is one run of 8 s, and **differences under 10% mean nothing**.

## The result

At 1ef7818, in three alternating rounds, each of which passed its checks. A job retires nine files. One slow server was replaced before any of these runs, so that the three were alike.

| Writers | Tamp, thousands of jobs/s | PostgreSQL | Ratio | Commit p99, ms | PostgreSQL's | Start p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 6,000 | 31.1 / 32.4 / 35.4 | 20.0 / 22.1 / 23.2 | 1.56 / 1.46 / 1.53 | 48 / 52 / 44 | 40 / 38 / 34 | 79 / 85 / 76 |
| 1,200 | 12.7 / 13.0 / 10.6 | 6.2 / 7.6 / 6.3 | 2.05 / 1.71 / 1.67 | 22 / 21 / 27 | 32 / 25 / 30 | 34 / 33 / 42 |
| 120, with flushes of 200 | 38.3 / 39.8 / 40.1 | 23.5 / 26.4 / 25.8 | 1.63 / 1.51 / 1.55 | 93 / 84 / 83 | 52 / 47 / 45 | 1,130 / 627 / 647 |

The same rounds at c96f093, twenty minutes before, gave ratios of 1.46 / 1.46 / 1.21, 2.28 / 1.58 / 1.71 and 1.36 / 1.40 / 1.61.
Each lab had one client, as the peer's driver does. With 12 each, one run gave 27.9 with 6,000 writers, and one 11.5 with 1,200.

Two labs each carried half the load, with 4,000 tables of its own, and a latency is the worse of their two. The peer's one driver kept under two cores busy. Its lanes were chosen from trials of 4 to 24.

```sh
tamp-lab bench cycle --cluster A,B,C --start-at T --duration 12s --slots 600 --connections 30 --listings 500 --writers 3000
peers -peer postgres -pg-servers A,B,C -batch -pg-schema slice -fan-in 10 -workers 1200 -pg-pool 64 -lanes 10 -writers 6000 -jobs 170000
```

The second row had `--writers 600` and `-writers 1200 -lanes 12 -jobs 70000`, and the third `--writers 60 --flush 200` and `-writers 120 -flush 200 -jobs 200000`. PostgreSQL had `wal_init_zero=off`.

## Where an ingest's time goes

A throwaway probe timed each stage in the nodes. The figures are means in ms. The floor is for a round trip of 2.4 ms and a sync of 0.35.

The client's, the network's and the apply's rows are differences between timed stages.

| Stage | 1,200 writers: before | After | 6,000: before | After | Floor |
| --- | --- | --- | --- | --- | --- |
| Client to door and back, with the client's own queues | 6.6 | 3.9 | 13.4 | 8.5 | 2.4 |
| Waiting at the door | 0.5 | 0.5 | 0.7 | 0.9 | 0 |
| Forwarding to another node, averaged over all ingests | 3.2 | 0.1 | 0.2 | 0.2 | 0 |
| Waiting at the leader | 0.7 | 0 | 1.2 | 0.1 | 0 |
| Replicating: the network and its threads | 4.9 | 3.5 | 13.5 | 7.5 | 2.4 |
| Replicating: a follower's write, with its wait for the sync before | 2.3 | 1.1 | 5.5 | 2.0 | 0.35 |
| Applying, and back to the door | 0.7 | 0.5 | 3.5 | 2.0 | 0.1 |
| **An ingest** | **18.9** | **9.6** | **38** | **21** | **5.3** |
| Jobs/s | 6,400 | 12,500 | 15,700 | 28,500 | 22,600; 113,000 |

"After" includes the work on [the apply](apply-and-cache-misses.md) and [the client](one-round-trip.md) in the same hours. Sending ingests to their leaders sooner was most of the gain with 1,200 writers.
A skeleton of the design, with no bookkeeping, took 8 ms and 12 to 24 ms on such machines: 13,900, and 25,000 to 49,000 jobs/s.

A sync was never the problem that we took it for. It takes 0.35 ms on an idle machine, and 1 ms under load. With the data in memory the rate was 8% higher.

## What we kept

| Change | Evidence |
| --- | --- |
| The receiver and the log's writer give idle replicas a short turn, and flush. A busy door's batch is cut at once. (6fb1a48) | With 1,200 writers, from door to door fell from 8.3 to 6.3 ms, and queued turns from 30,000 a second to 12,600. A lone writer gained a fifth. With 6,000 the rate rose 6%. |
| A follower applies every 64 KiB, or when a read waits | Against 16 KiB: 396 and 381 µs a job, against 415 |
| A busy door waits up to 4 ms while its batch is under a quarter of what is in flight (6cb29f7) | With 6,000 writers, a fixed 4 ms took 527 µs a job against 586, and commit p99 was 61 ms against 76, at the same rate. With 1,200 it lost 8%, so the wait follows the load. |
| Repeated heartbeats | Three nodes and 40,000 writers on two cores had no election in three runs. Without the repeats they had 0, 1 and 17. |

## What did not help

With 6,000 writers unless noted. Only the first was committed; the rest were switches in a throwaway build.

| Trial | With | Without | |
| --- | --- | --- | --- |
| The log bypasses the page cache (c60eddc, removed in 84cca64) | 23,700 / 26,000 | 24,800 / 24,800 | Syncs were an eighth quicker, but a restart would read gigabytes from the disk |
| Plain TCP between peers, written by the flusher | 29,100 / 29,000 | 28,400 / 29,100 | It saved three hand-offs each way, and doubled the frames. With 1,200 writers: 11,100 / 12,900 against 12,500. |
| Yielding after a flush, so that the sender runs first | 27,600 | 28,300 | More frames again |
| Compressing every stream with S2 | 25,200 / 25,400 | 25,700 / 26,200 | A fifth fewer bytes |
| Keys of 8 bytes, to see whether bytes are the limit | 27,800 / 28,100 | 25,700 / 26,200 | A third fewer bytes gave 8% |
| Frames 0.5 to 2 ms apart on links, from clients and to them | 24,300 to 27,100 | 24,500 / 25,900 | Two thirds fewer packets from clients |
| Reno or CUBIC in place of BBR; delayed acknowledgements | 26,500; 18,900 | 27,700; 18,700 | |
| 3 or 5 loops; waking one after 50 µs | 25,500 to 31,700 | 28,000 / 28,900 | |
| A heap that grows by 1.5 GiB between collections | 27,500 / 27,600 | 28,700 / 28,500 | |
| 4 processors, or 6 of the 8 cores | 23,800; 23,100 | 27,700; 28,700 | |
| 12 shards | 31,300 | 28,500 | Perhaps real, but 24 are needed to grow |

Committing on the first two durable copies, whichever they are, was already so.

**Wrong guesses.** We blamed, in turn, the syncs, BBR's pacing, the number of packets, their bytes and gRPC's hand-offs. Each shortened its own stage, and the rate stayed.

## What limits it

In every run with 6,000 writers the three coordinators used 11 to 12 cores, and the tunnels and the kernel 5 more. The rate was that over the CPU for a job.
At that load a ping takes twice its idle time, and each hand-off between threads 0.3 ms. So latency follows CPU long before the cores are full, and the machine that is slowest at the moment collects the queue.

| Share of a coordinator's CPU, roughly | |
| --- | --- |
| Applying, as leader and as follower | 31% |
| Sockets and gRPC | 15% |
| Reading, checking and answering clients' calls, and the door | 13% |
| Queueing, planning and cutting | 10% |
| Writing and filling the log, and snapshots | 9% |
| Go's collector and scheduler | 8% |
| Decoding peers' frames, and Raft | 7% |

A job costs 350 to 400 µs on the three, where the skeleton takes 140. PostgreSQL's three machines use about 240, tunnels included. PostgreSQL is bound by latency with its cores idle, so a slow host costs it less.
Twice its rate needs about 250 µs. No part is large enough to give that. Not tried: sending to the second follower only every few rounds, and one Raft group for all the shards that share a leader.

## Failover

A silent leader's followers drew timeouts of 325 to 500 ms. A node leads eight shards, so its stall was nearly the longest draw, or a split vote. They now campaign in a fixed order, 50 ms apart (666603c).
In 100 simulated failures the median fell from 366 to 316 ms, and p90 from 457 to 332. The shortest timeout did not change, so false elections are no likelier.

| Longest stall, ms | Before | After |
| --- | --- | --- |
| One machine at 4,300 jobs/s, a node killed | 83 / 91 / 84 | 32 / 51 / 40 |
| The same, paused | 486 / 482 / 600 | 423 / 383 / 398 |
| Three machines at 15,900 jobs/s, killed | | 103 |
| The same, paused | | 403 |

In those last two runs the worst second had a commit p99 of 64 ms. A listing that is under way at a paused node still takes 830 ms.

## Other conditions

On one machine, before (f2d5659) and after (83974ef) all of that day's changes, in alternating runs of 3 s with 12 clients. Two ran at a time, each on cores of its own.

| `cycle`, thousands of jobs/s | Before | After |
| --- | --- | --- |
| 16 cores, 6,000 writers | 18.8 / 20.4 / 19.7 | 23.3 / 20.9 / 25.0 |
| And `--tls` | 17.4 / 21.6 / 19.7 | 21.8 / 23.2 / 24.0 |
| And `--zipf 1.6 --tables 700` | 15.0 / 15.0 / 14.2 | 19.0 / 17.8 / 18.2 |
| And `--sync-delay 4ms` | 14.6 / 16.0 / 15.7 | 18.8 / 16.7 / 18.2 |
| The same with 1,200 writers | 4.8 / 5.0 / 4.5 | 8.0 / 6.9 / 8.4 |
| 2 cores, 1,200 writers | 1.0 / 1.8 / 1.7 | 1.8 / 1.7 / 2.1 |
| Cores that the coordinators use at `--rate 500` | 1.94 / 2.01 / 1.73 | 1.81 / 1.62 / 1.62 |
| Share of a core in `idle` | 3.8 / 2.9 / 3.4% | 4.1 / 3.5 / 3.5% |

An idle coordinator held 163 MB after five minutes, and after ten. With 8,000 jobs/s on three machines we cut the power of one, and then of all: the labs found every one of 560,000 jobs.

## The design tier is missed

Two labs each ran `scale --scale 0.5`, for 20 million files and 10,000 listings a second in all, on builds up to 6e45816. Each row is one run.

| Jobs fed a second | |
| --- | --- |
| 20,000, for 100 s | 15,000 were done, and ingests waited for up to 35 s. The 8 GiB disk also filled. |
| 14,000, for 100 s | It just kept up. Commit p99 was 150 to 780 ms in the 10 s windows. |
| 8,000, for 30 minutes | Commit p99 was under 100 ms in 89 of 180 windows. The median was 102 and the worst 537. |

- **Slow commits fall in Go's mark phases.** Sampled four times a second, each node marked for 3 to 4 s in every 9, with no idle core, on a live heap of 12 GB and 20 million objects. Fewer objects with pointers would be the cure.
- **20,000 jobs/s cannot fit in 32 GiB** with the default delete delay. At 8,000 the heap already reached the 13 GiB at which the largest tables' ingests are refused.
- In most windows some job started 1 to 26 s after its ingest was due. We did not trace that. A new leader's slow scan is a likely cause, and has since been made quicker; the run was not repeated.
- There were two elections with no fault, each of one shard that had stood still for about a second. The balancer moved a lead 146 times.
- Further merges were still starting five minutes after the load, so we stopped the labs before their final check.

**An empty node took 38 s to catch up** under that load, against a target of 20, with 7 GB to copy. All 24 copies came from one donor. A recovery copies the longest log that it hears of, and under load that is the last to answer, which is the slowest machine.
Any member whose log has since reached that position would do. That changes the boot protocol, and was not built. Meanwhile the slowest commit took 3.1 s, in the window of the kill.

**A cold restart** took 9.6 s until every shard had a leader with 4.4 GB of snapshots, and 15.7 s with the 7.3 GB that ten minutes of garbage make. The files were in the page cache. Loading snapshots was 28% of the CPU, and replaying 43%.
