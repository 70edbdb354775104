# What an idle coordinator spends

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
With three shards the target is probably still missed: every node then leads, and exchanges heartbeats and reports with both others every 50 ms.

**Not kept.**
- Reports and pings on fixed 50 and 100 ms marks of the node's clock: 8.2% against 8.3%. `strace` showed why. Raft beats on every second tick from its
  election, which in that run was the other one.
- `GOMAXPROCS=2`: 7.9% against 9.5%, but a burst needs the cores at once.
- Ticks at the same moments on all nodes, by wall clock. Not built: followers that drew the same timeout would then always split the vote.
- Slower heartbeats or clients' pings. They set the failover bounds.

**20,000 polls** left the median start delay as it was: 12.2 ms against 14.6 ms with 600, over 15 jobs each. The worst were 87 and 35 ms, at a load
average over 150, which says little either way.

## Stalls that were the machine's

A paused follower had stalled other doors' clients for 388 ms, and listings had taken 1.6 s around a leader's kill. We printed the slowest commit of each half second.
On a starved machine commits took 350 ms before the fault, and seconds long after it. With some cores free, the same pause stalled other doors for 36 ms (123 ms in a
busier run). Around a kill, the slowest listings of three runs took 391, 512 and 882 ms; those due at the kill waited about 440 ms, for the election. A listing that is sent to a
*paused* node does wait the client's 1 s of silence. Nothing was changed.
