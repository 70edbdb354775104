# Walks over tables

**The problem.** A listing of tables, a follower's first batch and a writer's offsets each look at many tables, in the shard's turn. Each look was already short, at 512 tables. But a shard ran every read that was ready in one turn, so a fleet that restarted stopped it for the sum of them.
A model started 500 followers of 1,000 tables each, among 100,000 idle tables, on a busy machine. Other tables' commits then took 4 s at p99, and leaders changed.

## The design

Such a read is now a *walk* ([walks.go](../internal/node/walks.go)). It gets its confirmation from the leader like any read, and then waits in its shard's queue. A turn takes walks for 1 ms. If any are left, the queue rests, so that walks get at most half of a shard's time and a quarter of the node's processors. A reader that is alone never rests.

| Option | Outcome |
| --- | --- |
| Let few walks at a time ask for their confirmation | Not built. Each would wait for a round trip of its own, so 1,000 followers would need 50 s between regions. |
| Run the walks that fit, and have the others ask again | Not built. A shard would do 1 ms of walks for each round trip. |
| Queue them once they are confirmed | Chosen. A catalog only moves on, so a later look is still linearizable. If the replica replaces its state meanwhile, the read begins again. |
| Rest for a multiple of the time that the walks took, whatever that was | Failed. On a busy machine a turn can lose its processor for 20 ms, and then rested for half a second. 1,000 small followers took 6.4 s, against 0.9 with no queue. The time now counts as 4 ms at most. |

Four more things had no bound.

| What | Now |
| --- | --- |
| One round serves all followers that are due together. After a recovery each has its own unknown cursor, and all were listed in one turn. | A round takes several visits. If its time runs out, it serves the readers that it has reached. |
| Offsets are read outside the turn, by as many goroutines as there are calls | At most one call for every two processors reads at a time |
| The offsets of a small prefix looked at every idle table's header | They use the index of names. For 1,000 writers that took the coordinators' CPU from 14 s to 2. |
| A follower that did not read held 512 unpacked tables of each shard, about 25 MB, which counted for nothing | It holds 128 of each, and those count towards the node's limit for slow readers |

The chores were read for the same fault. Those that visit tables do so through an index, a page at a time, and a shard runs only one of each. They do not use the queue.
These still visit all of a shard's tables in one turn, and are rare: a change of level, a recovery, and a replayed result that names no table.

## Figures

Three coordinators had 4 cores each, on a 32-core AMD EPYC that ran nothing else. Beside each case, 400 other tables had 500 ingests and 500 jobs a second, on 600 slots. The first five rows are among 100,000 idle tables, without a store. Each figure is the range of three runs, taken alternately.
"Before" is commit 219536b0, which already [found a prefix by its names](bugs/a-look-at-idle-tables-stalled-every-table.md). The sixth release was far slower in the second and last rows, as that page says.

| Case | All were served in, before | Now | Others' commit p99, before | Now | Others' latest start, before | Now |
| --- | --- | --- | --- | --- | --- | --- |
| Control: the load alone | | | 16 to 17 ms | 18 to 19 ms | 23 to 30 ms | 21 to 31 ms |
| 1,000 followers of 10 tables start | 0.8 to 1.0 s | 0.8 to 0.9 s | 279 to 600 ms | 412 to 600 ms | 358 to 647 ms | 455 to 618 ms |
| 1,000 writers read their offsets in 10 tables | 1.5 s | 0.4 to 0.5 s | 181 to 279 ms | 166 to 262 ms | 241 to 277 ms | 215 to 311 ms |
| 500 followers of 1,000 tables start | 0.9 to 1.0 s | 0.9 to 1.0 s | 614 to 743 ms | 81 to 193 ms | 743 to 906 ms | 130 to 182 ms |
| 100 lists of 10,000 tables | 0.7 to 0.8 s | 0.6 to 0.8 s | 106 to 217 ms | 74 to 109 ms | 150 to 311 ms | 80 to 148 ms |
| 256 writers read their offsets in 4,000 tables. Its control has a p99 of 27 to 30 ms. | 1.1 to 1.3 s | 1.2 to 1.4 s | 334 to 467 ms | 244 to 338 ms | 339 to 611 ms | 229 to 380 ms |

The queue does nothing for the second row, whose walks are tiny. Much of that row's delay was the test's own: its new clients shared a process with the load. With 4,000 of them there, the load seemed to wait for 3 s.
So the readers were moved to a process and cores of their own, and given a control in which each new client only gets one table. These runs are all of the new code.

| Case | Runs | All were served in | Coordinators' CPU, with the load's | Others' commit p99 | Others' latest start |
| --- | --- | --- | --- | --- | --- |
| 1,000 clients get a table, among 100,000 | 3 | 0.6 to 0.7 s | 1.9 to 2.5 s | 69 to 183 ms | 96 to 251 ms |
| 1,000 followers of 10 tables start | 3 | 0.6 to 0.7 s | 2.2 to 3.1 s | 65 to 223 ms | 123 to 265 ms |
| 1,000 writers read their offsets in 10 tables | 3 | 0.6 to 0.7 s | 2.3 to 2.7 s | 40 to 129 ms | 63 to 158 ms |
| 4,000 clients get a table, among 400,000 | 1 | 1.6 s | 9.6 s | 136 ms | 208 ms |
| 4,000 followers of 10 tables start | 1 | 1.5 s | 11.0 s | 94 ms | 181 ms |
| 4,000 writers read their offsets in 10 tables | 1 | 1.6 s | 11.0 s | 48 ms | 85 ms |

A follower costs little more than its connection. Four times the readers, among four times the tables, take about four times the CPU.
256 writers read their offsets in 16,000 tables in 1.6 s and 13.4 s of CPU, against 5.7 to 7.1 s of CPU in 4,000, and others' jobs started within 0.3 s. That was one run, and its tables had not yet fallen asleep. Ten times the size was not tried.

On a node of 2 GiB with 40,000 idle tables, 120 followers that never read came at 20 a second. The heap levelled off at 440 to 600 MB, with the tables' own.
