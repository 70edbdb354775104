# What a rolling restart costs

**Decision, which stands.** On SIGTERM a node hands its shards over and sends its clients elsewhere before it exits.

**The problem.** A restart should stall commits for under 100 ms. A node that just exits costs an election.

**How it is measured.** `tamp-lab bench rolling`: 5,000 jobs/s on 6,000 slots, and each of three nodes in turn passes `ok-to-stop`, gets SIGTERM and
is started again. The figure is the longest time for which any table had a result outstanding and none answered, anywhere in the run. All runs were on 16 cores
of a machine whose load average was 45 to 200, so each figure includes other people's noise. One run is left out: it shared its cores with another benchmark, and stalled for 207 ms before any restart.

With the data in memory and `--sync-delay 2ms --duration 6s`:

| On SIGTERM | 1 shard | 3 shards | 9 shards |
| --- | --- | --- | --- |
| Exit at once | 439 ms | | 538 ms |
| Hand over leadership, then exit | | | 45 ms |
| Hand over, send clients elsewhere, wait up to 600 ms for them, then exit | 59, 60 ms | 91 ms | 63, 52 ms |

With all three logs on the machine's one busy disk, for 10 s, the last row gave 69, 103 and 120 ms for one shard, and 106 ms for three. **Those miss the goal.**

**What the stalls are.** I expected the handover to be the worst moment. It was not: in a trace of the 120 ms run, no commit near any of the three signals
took over 39 ms. The long stalls began 0.3 to 0.9 s after a signal, when the restarted node was back, and they hit both other doors alike.
My guess is that the node's replay of its log holds up the others' syncs on the shared disk, while every commit needs both. I did not prove that, nor run it on separate disks.
In the last row's runs in memory, too, the worst stall was never at a signal.

**Sending clients elsewhere gained nothing that I could measure.** On loopback a closed socket tells a client as fast as a message does. It stays because plain
calls under way can finish, and because `/readyz` fails while the node still serves, which a proxy needs. It costs up to 600 ms a stop.

**A second handover follows the wait**, because with several shards a leader hands back to its preferred member every 5 s, and that may be the one that is leaving.

## When a stop is safe

Counting members that are up is not enough: one may be recovering, or far behind after its own restart. Comparing applied indexes is noisy, since the
members answer at different moments, and a follower applies entries that its disk lacks. So the leader says who keeps up: a follower that has replied lately, and that
synced the last commit index it was set within a second. "Not yet late for the present goal" alone would pass a follower for a second after every election, however far behind.
