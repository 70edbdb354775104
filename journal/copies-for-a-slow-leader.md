# Copies for a slow leader

**Decision, which stands.** A door resends only after a gap in the numbered messages, and a client moves only to a node that is ready. So a slow leader gets no extra work.

**Problem.** We ran three of `tamp-lab bench failover --shards 1 --duration 12s --long-jobs 0` at once on 2 cores of a busy machine.
Two acknowledged nothing for 10 s and more, commits took up to 44 s, and one log reached term 5. Two loops, found by reading the code, turn slowness into more work:

1. A door resent every unanswered command each 600 ms, and all of them after any 200 ms without a report. The leader drops a copy only while
   the first is still queued, so late copies were logged again. A waiter whose claim was slow also claimed a second job.
2. A slow leader makes every door say "elsewhere". Clients then toured the doors, staying 25 ms at first and 1 s at most. Each stop gave the leader a copy of
   every call and declined every poll. Once an answer took over 1 s, it could never arrive.

The first loop needs no starved cores. With one entry for each job, 1,203 of 2,500 jobs were granted twice before the fix, and none of 1,200 after.

| Option | Why not, or why |
| --- | --- |
| Doors back off | Copies still come, and recovery from a real loss is slower. |
| **Number the reports, and skip a number when a forward is missing** (`bd20329`) | A door resends only after a gap, on the same timers as before. It costs one field. |
| A door stays ready while its echo advances, however old | It would keep clients on a door whose own link is slow. |
| **A client asks the other nodes, and moves when one is ready** (`484ae29`) | It costs a round trip at each such move. With none ready, it moves after 1 s without an answer, or 5 s with them. |

The 5 s is a price: with one shard down everywhere, a door that is cut off from a second keeps its clients that long, instead of 1 s.
Our first client jumped straight to the ready node. In a test whose nodes were ready only when asked, it spun for ever; the old pauses are back as a floor.

## Results

One run for each pair of cores, `--duration 8s`, the three builds side by side, three rounds. The load average was 200 to 350 on 32 cores, so a run got about 1.2 cores.
Failover offers 5,000 jobs/s, about twice what that can do. A kill alone gives term 2.

| Build | Jobs/s | Last term | Jobs granted again | `stall_ms` |
| --- | --- | --- | --- | --- |
| Before | 2,118 / 2,070 / 1,697 | 3 / 3 / 4 | 5,075 / 4,787 / 5,533 | 6,582 / 9,340 / 11,140 |
| Doors fixed | 2,868 / 2,518 / 1,983 | 2 / 2 / 2 | 3,775 / 4,869 / 3,645 | 10,760 / 7,477 / 12,416 |
| **Clients too** | 2,851 / 2,577 / 2,088 | 3 / 2 / 2 | 2,577 / 4,135 / 267 | 6,275 / 8,808 / 10,065 |

**The rate is up by a quarter to a third and leaders mostly keep their terms, but the worst wait is no better.** The cluster goes on committing while a few results wait.
With 2 cores nearly to itself and the doors fixed, `stall_ms` was 652, 832 and 664.
Three runs at once on 2 busy cores still fail, with either fix: an ingest's lease runs out, and the lab stops at the late verdict. Late verdicts occurred before the fixes too.

**A wrong guess.** We blamed table turns for starving the hottest table. With two runs on 2 cores, one queue stalled for 7.0, 7.6, 8.2 and 9.2 s, and turns for 8.2, 8.2, 9.7 and 10.7 s.

## Why streams fell silent

After those fixes no client moved for "elsewhere", yet dozens left a live node for a second's silence. We took Go's execution traces of the lab and of two nodes, with three
runs on 2 cores, and measured how long each goroutine was ready before it ran. In the nodes the longest wait was 162 ms. **In the lab it was 4.2 s**, and 362 times a connection's reader waited over 500 ms.

Go puts a goroutine that the network wakes on its global queue, which a busy processor serves once in 61 turns. One that a timer wakes goes to the front. So the client's
ticks ran on time while the node's answers lay unread, and "ticks that were handled" did not mean that the client had been listening. A tick now yields first, and so waits on the same queue.

| Side by side on 2 cores, two rounds | Moves for silence | Jobs granted again | `stall_ms` |
| --- | --- | --- | --- |
| As it was | 117 / 102 | 8,168 / 4,466 | 16,692 / 11,287 |
| Ticks yield after 500 ms of silence | 22 / 40 | 2,127 / 2,676 | 9,710 / 12,197 |
| **Every tick yields** | 0 / 0 | 165 / 71 | 5,180 / 5,357 |

The price: a client whose queue takes longer than 50 ms to go round needs 20 rounds to leave a silent node. Asking the socket for unread bytes would be exact, but a user's dialer replaces ours, and it would miss a ping that is never written.

## Three more, once the coordinators starve

With `--worker-processes 6` the kernel gives the workers their share, a coordinator gets a tenth of a core, and the stall was 25 to 40 s. Each fix uncovered the next.

1. **Elections.** A log of slow rounds showed a full entry taking 200 to 1,000 ms, on the loop that also makes heartbeats. Each new leader got every command again, and was slower.
   A timer now repeats the last heartbeats, or the replies, while the loop is busy. To Raft those are duplicates, which the simulator already makes. It stops after 2 s, so a stuck loop is still replaced.
2. **Moves.** The leader's echoes were as late, so doors sent their clients elsewhere, each to the back of the queue. A report now says how late the leader's ticks are, and a door allows for that.
   It is an average, so one pause barely moves it.
3. **One queue for all copies.** Printing the slow results showed that the slowest were all ready within a second of the kill. They had committed, and lost their verdicts. A closed lease has no table, so
   their copies joined every other late copy in one queue, which got 32 places each time that thousands of tables had had a turn. The leader now answers them from its catalog: a commit is final.

| Each row adds to the last; three runs at once on 2 busy cores | Last term | Moves for "elsewhere" | `stall_ms` |
| --- | --- | --- | --- |
| Ticks yield | 6 / 14 / 12 | 61 / 203 / 189 | 25,834 / 38,094 / 39,588 |
| Heartbeats are repeated | 2 / 2 / 2 | 99 / 98 / 60 | 27,052 / 32,224 / 30,981 |
| Doors allow for the lag | 2 / 3 / 2 | 0 / 3 / 0 | 11,346 / 12,876 / 11,564 |
| **Committed copies skip the log** | 3 / 2 / 2 | 10 / 0 / 16 | 3,344 / 3,114 / 3,618 |

Other work shared those cores, unevenly, and the second row ran beside other builds. Two more runs of the third row stalled for 19 and 21 s. Cutting entries by time, not size, would shorten the rounds too. We did not build it, since receiving a flood of resent commands took as long as any entry.

Before and after all four, three runs at once on the same 2 cores:

| `stall_ms` | Before (`ef66c3e`) | After |
| --- | --- | --- |
| Workers in 6 processes | 8,587 / 15,450 / 23,016 | 1,596 / 2,500 / 2,505 |
| All clients in the lab's process | 9,540; two runs ended at a late ingest | 5,559 / 5,793 / 7,045 |

**What is left.** With all clients in one starved process, the stall is that process's own queue. On a starved leader, a hot table's results wait behind other tables' ingests, for up to 9 s, though the table keeps getting verdicts.
The Python client's moves were not changed.
