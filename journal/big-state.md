# Twenty million files

**Decision, which stands.** A table's results queue apart from its ingests, and work that visits every table is done in small steps. The figures are the first release's.

**Problem.** `bench scale` had only run at a tenth of its size. At full size its first run managed 12,400 of 20,000 jobs/s, with a commit p99 of 4 s,
and stalled for 26 s in a storm of elections while a replica caught up. The machine's load average was above 150, so the first task was to tell
its faults from ours.

| Run of 60 s, three shards, 16 shared cores | Jobs/s | Commit p99 of the windows, ms | Catch-up, s | Its stall, s | Cold restart, s |
| --- | --- | --- | --- | --- | --- |
| First, on the shared disk | 12,363 | 2,114 to 6,160 | 53.5 | 26.3 | 10.6 |
| With the steps below and [fewer resends](copies-for-a-slow-leader.md), on that disk | 17,937 | 207 to 4,751 | 46.7 | 5.9 | 14.8 |
| The same in memory, with windows of 2 s | 19,163 | 19 to 3,686 | 7.9 | 3.5 | 5.5 |

The last two kept up until something disturbed them, and then stayed at seconds for as long as they were behind. That part was ours.

## Results waited behind ingests

We guessed at snapshots, the garbage collector and the disk. The clue was 644,667 throttled calls, which 4,000 writers could not cause:
a flag's default had made them 40,000. After a hiccup they all arrive at once, and a hot table's results queued behind its own writers.
We kept the 40,000, since real writers do not wait for each other, and gave each table's attempts a queue of their own.

`tamp-lab bench scale --scale 0.02 --rate 0 --jobs 150000 --listings 0 --slots 1000000 --writers 40000`, both at once on 16 busy cores, twice:

| | Commit p99, ms | Ingest p99, ms | Jobs/s |
| --- | --- | --- | --- |
| One queue for a table | 3,768 / 2,572 | 10,355 / 4,686 | 11,369 / 18,571 |
| **Two** | 1,155 / 573 | 9,503 / 4,882 | 11,692 / 19,529 |

With 4,000 writers the gain was within the noise. Throttling by time in the queue, not by entries, would bound the rest; it was not built.

## Visits to every table

| Where | Was | Now |
| --- | --- | --- |
| Freezing for a snapshot | Held the loop for 97 ms with 100,000 changed tables (`BenchmarkFreeze`) | Steps of 1,024 tables; the longest held it for 4 ms |
| Finding due garbage | Passed every paused or pinned table twice a second | Sets each aside until its pause or pin ends |
| Retention | Walked all tables, paced | Walks those that have a retention |
| The full sweep | Every shard listed everything | Skips the rest of another shard's table. Small tables are still listed by all; the cure is the shard in the path. |
| A client's timer | Followed three pointers for each waiting poll, 20 times a second: 14% of the lab's CPU | Compares one number |

Keeping images current at every change would also have made freezing free, but each change would then copy its path in the tree. Only a snapshot pays now.
A backup still freezes in one step, since it must name one entry.

Snapshots are still whole. They are due when the log has grown by half the last one, so their cost follows the log and not the state.
The price is that log in memory. Incremental snapshots were not built.

## The soak

The first ran on one busy machine, with its data in memory. It levelled off, and missed twice: four windows passed 250 ms, and the catch-up stalled for 5 s.

The 5 s stall in the catch-up is ours. We had put the earlier ones down to the machine. The logs show the copy causing no election at all, and then
shard 2 going back to the recovered node 11 s after it had the log; the lab saw that node catch up only 10 s later. Raft's progress tells a leader what is stored, not what is applied.
A follower now says when it has over 4 MiB to apply, and a leader does not rebalance to it until that ends. A replica test shows it, and a full-size run of 30 s on a real disk then stalled for 634 ms.

The first soak on separate machines, with real disks, also missed in a few windows. [Scaling out](scaling-out.md) has what it found.

## Slow windows were Go's collections

Seven of that soak's 180 windows passed 250 ms. We blamed snapshots that were saved together, since the worst came with the data folder's highest peak. That was wrong.
With windows of 1 s laid over the runtime's trace, the spikes of 300 to 600 ms fell on the collector's mark phases: 0.5 to 1.4 s long, about every 5 s, at 570 MB/s of allocation.
With three shards a leader's loop was 80% busy between collections. During one, a follower's share of a core doubled, from 28 to 53% and from 45 to 90%; write barriers were a third of that. A leader had no such room.

| Option | Result |
| --- | --- |
| Save one shard's snapshot at a time | Kept, since it is two lines and bounds the disk's peak. It was not the cause. |
| **More shards, so that each loop has room** | With 12, the p99 of single seconds still reached 300 to 550 ms on small pages. |
| **Huge pages** | The same run, switched over, had mostly 40 to 230 ms; the hosts' other load changed too. Marking and applying both miss the cache at every step. |
| Ask for huge pages from inside the program | Go offers no call for it, and one would have to find the heap's addresses behind the runtime's back. It is a setting of the machine in the sizing guide. |
| **Stop copying garbage that is not yet due** | Once deleting began, at minute 10, the p99 went back to 300 to 500 ms. Each deletion copied the rest of its table's last chunk, and the next job copied it again. |

[The final runs](first-release/design-tier.md) had six shards. We began the soak on small pages, hoping to need no setting, and stopped it after 47 windows with a median of 150 ms and three misses.
On huge pages, straight after and on the same machines, the same minutes had a median of 63. An hour earlier they had had 22, so we suspected the changes for saturation. Alternating runs cleared them: the machines had slowed.
