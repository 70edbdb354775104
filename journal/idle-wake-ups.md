# What an idle coordinator spends

**Partly overturned.** An idle node is still cheap because its timers fire together. The loops that were measured here gave way to [shared rounds](rounds.md).

**Problem.** With 600 polls waiting, the busiest coordinator used 6.4% of a core on a quiet machine, with one shard. The target is 5%.

**Polls are not the cost.** With three shards, 60 connections cost 9.5% and one connection 7.9%. In a profile the step loops were 9% of the CPU. The Go
scheduler was 31% and its monitor thread 27%: each wake-up of a sleeping process also wakes that thread and a helper, and all go back to sleep. So the
thing to count is moments at which the process is awake. We counted its threads' voluntary context switches, which other load disturbs less than CPU time.

`tamp-lab bench idle`. The variants of a column ran side by side, on a virtual machine that others had overloaded, where the first row's 6.4% reads as 8 to 11%.

| Each row adds to the last | One shard: sleeps/s, CPU | Three shards, two runs |
| --- | --- | --- |
| At first | 1,709, 10.6% | 2,830 / 2,805, 12.0 / 12.0% |
| The door and the shards tick at the same moments | 1,383, 9.3% | |
| Links that carry messages send no pings; receipts at 150 ms, not 100 | 1,316, 7.9% | 1,939 / 1,982, 9.3 / 9.3% |
| Reports leave with Raft's heartbeats, and a door's ping follows a report | | 1,813 / 1,673, 9.2 / 8.1% |

All were kept. No timeout changed, and reports and doors' pings only go earlier. Later runs read 6.0% with one shard, and 5.0% and 8.8% with three.
With three shards every node leads, and exchanges heartbeats and reports with both others every 50 ms.

**Not kept.**
- Reports and pings on fixed 50 and 100 ms marks of the node's clock: 8.2% against 8.3%. `strace` showed why. Raft beats on every second tick from its
  election, which in that run was the other one.
- `GOMAXPROCS=2`: 7.9% against 9.5%, but a burst needs the cores at once.
- Ticks at the same moments on all nodes, by wall clock. Not built: followers that drew the same timeout would then always split the vote.
- Slower heartbeats or clients' pings. They set the failover bounds.

## The monitor thread

A quiet machine then read 5.7 to 7.4% with three shards. An execution trace showed that we had counted the wrong thing: the process woke only 157 times a second,
but its threads slept about 1,600 times. Go's monitor thread made half of those. Any system call wakes it, and it then polls every 20 µs until the process is idle.
A socket of Go's never blocks, so `socket.Direct` reads and writes without telling the scheduler.

Each row is the busiest coordinator's share of a core, beside the unchanged build in the same runs, on 16 busy cores. Each change was built.

| Change | With it, % | Unchanged, % |
| --- | --- | --- |
| Pebble's 100 ms ticker off | 6.7 / 6.1 | 7.2 / 6.5 |
| That, and clients' pings wait for the tick | 6.3 / 5.6 | 7.2 / 6.5 |
| That ticker off, and heartbeat replies and doors' pings wait for the next message | 5.8 / 5.2 | 7.2 / 6.5 |
| All three, and heartbeats and empty reports wake no loop | 4.9 / 5.2 / 5.2 | 6.3 / 6.4 / 6.4 |
| Those, fewer receipts, and one connection for each peer | 4.2 / 4.3 / 4.3 | 6.3 / 6.4 / 6.4 |
| `GOMAXPROCS=1` | 4.0 / 3.8 | 7.2 / 6.5 |
| **Direct socket calls, alone** | **4.9 / 4.4 / 3.9** | 6.9 / 6.0 / 5.6 |
| Direct calls, and loops sleep through ticks that only count | 4.7 / 4.2 / 3.8 | 6.9 / 6.0 / 5.6 |
| Direct calls, that ticker off, and replies wait | 4.1 / 4.1 / 3.9 | 7.1 / 6.8 / 6.6 |

Only the direct calls were kept: they save three tenths, and move no timer. Sleeping through ticks was our favourite, and saved 0.2 points for a second kind of tick.
Replies that wait save 0.6 more, but delay a lagging follower's catch-up, and one connection would put heartbeats behind reports.
gRPC's bandwidth probes were already off.

What a wake-up costs this virtual machine varies from minute to minute. Later pairs read 5.4 to 6.4% against 7.9 to 8.5%, and runs alone read 5.3 to 7.4%. So the ratio held, but 5% was not met reliably.

## Fewer processors while idle

We first refused this: a starved node uses as little CPU as an idle one, and raising `GOMAXPROCS` waits for a collection to end. Once workers had such a
governor it was one line to try. Two rounds on a quiet machine:

| Least processors | Idle, % of a core | `hot_ms` | `cycle --rate 500`, commit p99 in ms |
| --- | --- | --- | --- |
| No governor | 6.1 / 5.3 | 138 / 119 | 21.8 (the host was busy) / 3.0 |
| 1 | 3.4 / 3.5 | 133 / 172 | 3.5 / 2.9 |
| **2** | 3.5 / 4.1 | 111 / 125 | 2.8 / 3.0 |

Those runs used the worker's rule, which gives all cores back at 60% busy. The kept one does so at 10%, which is a fifth of a core, so that a starved node is not
taken for an idle one. The price is that a burst after a calm second has two cores for its first 0.1 s, or until a collection ends.

## 20,000 polls

They left the median start as it was, but the worst went from 7 ms to 43 to 60. We suspected the door's sweep over all polls, and then that all 20,000 ended and were
made again at the same moment. **Both guesses were wrong.** Printing the late jobs showed the first and the last: the lab started two writers for each slot, and 40,000 goroutines
began with the first job and ended with the last. `idle` now has 64 writers.

| 500 jobs, 50 ms apart, side by side | Worst start, ms |
| --- | --- |
| 600 polls | 8.2 / 6.0 / 9.0 |
| 20,000, all with the same wait | 8.1 / 5.9 / 13.0 |
| 20,000, each worker with a wait of its own | 5.7 / 5.9 / 6.6 |

We had built the last row before we knew, and kept it: it is one line. The difference is within the noise.

## Stalls that were the machine's

A paused follower had stalled other doors' clients for 388 ms, and listings had taken 1.6 s around a leader's kill. We printed the slowest commit of each half second.
On a starved machine commits took 350 ms before the fault, and seconds long after it. With some cores free, the same pause stalled other doors for 36 ms (123 ms in a
busier run). Around a kill, the slowest listings of three runs took 391, 512 and 882 ms; those due at the kill waited about 440 ms, for the election. A listing that is sent to a
*paused* node does wait the client's 1 s of silence. Nothing was changed.
