# Does one cell of 100 GB keep the fleet busy, while small tables' jobs start on time?

It did not. [Slices](merges-by-key-range.md) were tried on a cell of ten runs, which is one merge. A backlog of a thousand runs is 111 merges in three tiers, and it kept 15% of 600 slots busy.
A shard's large merges now share the idle slots by their bytes, and leave an eighth of them for small jobs.

## Method

`TestOneCellOf100GBKeepsTheFleetBusyAndSmallJobsStartAtOnce` drives the real dispatcher and catalog at full size, in simulated time. Its files have no rows, its runs overlap wholly, and its table has the default policy.
A slot merges 20 MB a second, give or take a fifth, and a job costs 0.2 s more. Other tables get 20 small jobs a second.

**The limit** is 8.3 s for each tier on 600 slots, and 21 s on 240. A tier ends with its slowest slice, so with the spare slots it can fill 73% of the slots' time.

## What left slots idle

| Cause | Change |
| --- | --- |
| A merge was sliced for idle slots only while its shard's jobs would fill under an eighth of them. So a hundred merges of 1 GB ran on a hundred slots, and the first of ten larger ones left the others with slices of the full size. | A slice has the bytes of all the shard's work, divided by the slots. |
| A leader knew only the workers that had claimed a job from its shard, by a count that could be 250 ms old. The first grants of a burst come before most claims. This was found by reading the code. | Each door tells every leader, once a second, how many slots take slices and how many are idle. |
| Slices began where files do, so some were half as large again as the others. | They are first made 16 times as large, and jobs that read indexes divide those. |
| A tier's outputs are no known work while they wait for each other. So the next tier's first merges took every slot, and its last ones got large slices. | The size of slices holds for twice the time that they take. |
| In a newest-wins cell, the rule of space took the oldest 22 runs. The other eight of their block could merge only afterwards, and the whole cell waited. | That merge takes the rest of the block. |

Nothing else was in the way. One cell runs many jobs at once, a table's share binds only when slots are scarce, and the limits on slices and outputs allow about 1,000 slices here.

## Results in simulated time

The figures are the seconds until only quiet merges were left, in a newest-wins table. No small job waited after the changes. Before them, when one table had all the small jobs, those waited only with 5,000 runs on 240 slots, for up to 7 s.

| Runs | Slots | Before | After | Bytes written for each byte |
| --- | --- | --- | --- | --- |
| 10 of 10 GB | 240 | 27 | 31 | 1.0 |
| | 600 | 20 | 20 | 1.0 |
| 100 of 1 GB | 240 | 131 | 72 | 2.0 |
| | 600 | 90 | 35 | 2.0 |
| 1,000 of 100 MB | 240 | 180, with 35% of the slots busy | **91**, with 69% | 3.0 |
| | 600 | 169, with 15% | **45**, with 57% | 3.0 |
| 5,000 of 20 MB | 240 | 211 | 74 | 2.5, and 1 more once quiet |
| | 600 | 208 | 43 | 3.0, and 1 more once quiet |

The first row is the price of the spare slots. The test told the old leader of every slot, so it flatters the column before.

Each change was also left out by itself.

| Seconds | 10 runs on 150 slots, append-only | 1,000 on 600, append-only | 1,000 on 240, newest-wins | 5,000 on 240, newest-wins |
| --- | --- | --- | --- | --- |
| With all | 47 | 37 | 91 | 74 |
| Slices begin where files do | 72 | 53 | 123 | 92 |
| Their size does not hold | 47 | 41 | 100 | 76 |
| The rule of space leaves its block | 47 | 37 | 133 | 74 |
| No slot is spare | 59 | 35 | 94 | 72 |

Two first tries failed. Giving up on idle slots once the shard's own jobs filled them left merges of 2 GB unsliced, and 5,000 runs took 144 s on 240 slots. And counting the merges of a batch that was not yet applied changed nothing, once the size held.

**The spare slots are not reserved.** [A job must start](../docs/guarantees.md) whenever a worker is idle, so no slice ever waits beside one. There are only fewer slices than slots.

## What one machine showed

- The stream `large-cell` has real coordinators, and one merge on 600 slots that wait in proportion to their bytes. With one shard it drained in 9.7 s before and 8.2 s after, in one run each, with 10,204 and 9,718 reads.
- Cells that are being written cost as many bytes as before: 3.26 for each in `live-flushes`, and 4.14 in `overwrite-uniform`. Their reads rose by 8% and 4%, in one run each.
- `tamp-lab bench fleet --big-cell-gb 3 --big-file-mb 30` ran on 36 slots and 12 cores, which other work kept busy several times over. Before and after, it wrote 2.03 bytes for each, rested in one run, and found all its 312 million rows.
  The plans were the same: ten jobs of 300 MB, and then 23 slices. The cores were so slow that small jobs filled the other slots by themselves, and waited for up to 8 s in one run and 41 s in the other. So its times say nothing of the changes.

## What is left

- **A fleet that the cell fills even with jobs of the full size has no spare slot.** At 100 GB that is one of under about 115 slots. On 24, small jobs waited for up to 40 s, since long jobs that begin together also end together.
  One table that needed a fifth of those slots waited for nearly 3 minutes, since [a deep cell](deep-cells.md) multiplies its own table's weight by 64. That was seen before the changes, which leave the weights alone.
- **Each tier rewrites the cell.** Merging a hundred runs at once would save one of the three. But each slice would then open a hundred files, and read whole row groups of Parquet ones. It was not tried.
- A newest-wins cell that has shown no merge is taken to keep half its rows, so its first tier has at most about 370 slices.
- A merge that is planned while other shards fill the fleet keeps its large slices when they have finished. Several shards that begin at once each count on all the idle slots.

## The questions for many machines

One machine cannot hold the cell and its outputs, or give 600 slots their cores. `tamp-lab bench fleet --big-cell-gb 100` asks:

1. How long does the cell take, and are the slots as busy as in simulated time, when real slices differ in speed and share a store?
2. What do the jobs that read indexes, and the swap of some 1,000 files, add between the tiers?
3. Do small jobs start within 1 s meanwhile, and is every row read back?

## What the fleet showed

One run of 881b8974 had 32 machines of 4 cores with 384 slots, on [SeaweedFS with TLS](four-times-the-burst.md#method). The cell had 1,000 overlapping sstables of 102 GB in all, newest wins, and the default policy. Other tables got 20 small jobs a second.

| | |
| --- | --- |
| Until the cell was one run | 364 s, in which it was written 3.06 times |
| The limit | About 280 s. The machines were busy for 32,000 core seconds, and their hosts left them 113 cores. A third of that was the workers', and the rest the store's and the network's. |
| Slots with its slices | 187 of 384 on average, and 280 to 330 at the height of each tier |
| The fleet's cores | 64% busy on average, and about 12% more went to the hosts. For about 80 s, at the ends of the second and third tiers, under half were busy. |
| A small job's start: median, p99 and slowest | 13, 124 and **316 ms**, of 7,272 jobs |
| Rows read back | All 10.4 billion of the cell, and all of the small tables' |

1. **The cell keeps the fleet's cores busy for three quarters of the time.** Cores, and not slots, were the limit: a slice merged about 4.5 MB a second, where the simulation has 20.
2. **The ends of tiers are the idle time.** Real slices differ far more than by a fifth, so the second tier's last merge ran almost alone for 14 s, and the third's last slices for 25 s. Planning between tiers took under 7 s.
3. **Small jobs started on time.**

The machines sent 1.7 TB, where reading, writing and checking three tiers needs 0.93. SeaweedFS's gateway may fetch whole chunks for a slice's short ranges, but that is not traced. The planner before these changes was not run on the fleet.
