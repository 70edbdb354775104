# Copies for a slow leader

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

**What is left.** In one traced run with both fixes (`stall_ms` 3,795), no client moved for "elsewhere". But 24 moves were for a second's silence from a live node,
and every commit over 3 s was on one of 13 streams. So some connections go unserved for seconds while others flow. We do not know whether the node's scheduler or the lab's
is at fault. The Python client's moves were not changed.
