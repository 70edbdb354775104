# When is a merge worth its bytes?

**Decision.** The rule of space applies where a cell's merges have dropped rows, and then at any size. A cell that is written at steady gaps is quiet after three of them. A table can leave full runs alone.
[The planner's guide](../internal/core/dispatch/README.md#when-a-merge-frees-space) has the rules. This amends [numbered tiers](choosing-merges.md).

## The problem

The planner counted writes, and not what a merge would gain.

- A newest-wins cell of 1,000 files of 20 MB was rewritten 5.7 times, against 3.8 if append only, though no row was overwritten. The rule of space merged it whenever it had grown by half.
- That rule began at 2 GiB. A smaller cell that was never quiet kept 11.5 copies of each row.
- Flushes that came a little less often than the quiet time were merged after most of them: 0.67 PUTs for each file, and 5.0 times the bytes.

## The limit

With a fan-in of 10, a cell of 1,000 files passes three tiers, so 3.0 is the least for files that arrive live and end as one run. A backlog merges 100 at a time, so its least is 2.0. Each tier that is left out saves 1.0, and leaves a read ten runs.

## How to know that rows are overwritten

| Option | Outcome |
| --- | --- |
| A sketch of each file's keys | Not built. It is exact enough, but every writer and merger would have to make one, and the catalog to store it. |
| The part of its rows that the last merge dropped | Wrong. Ten flushes of 32 MiB into 50 GiB share 0.3% of their keys, though every one of their rows overwrites an old one. |
| **The chance that two rows of different runs share a key** | Dropped rows over pairs of rows. It scales from a small merge to a large one, and holds for a large run beside small ones. Skew makes it err towards merging. |

Only a merge that has the oldest run can show that nothing is overwritten. A cell's first block is such a *probe*, at no cost. The leader keeps the result in memory, so after a change of leader a cell that is being written has one early merge.

No merge of newer runs shows a writer that goes through the old keys in order. Probing each time that a cell has grown fourfold would catch that, and by arithmetic raise 3.0 to 3.4. So it is done only if the cell's last key has stopped rising, which in a table of metrics it never does.
**The price:** such a cell may hold four copies of its rows once, where it held 1.5. A writer that both goes through the old keys and adds a later one is seen only by the next tier, at up to ten copies, or once the cell is quiet.

## Usual gaps

A gap could be read from the arrival times of a cell's last two runs, which needs no memory. But one gap is no habit: a single late row would then put off its cell's merge. So the leader remembers two gaps, and wants them alike.
It notes them only when a cell reaches the quiet time, so ingests pay nothing. A cell with only four flushes, as in hourly windows with a flush every 15 minutes, gains next to nothing.


## Backups that end

Each hourly backup that ended had [a resting cell read whole](bugs/the-last-copy-was-deleted-when-a-backup-expired.md), since its files might be the last copy of their rows.

| Option | Outcome |
| --- | --- |
| Trust an earlier reading of the cell | Not built. It is the bug that the fresh reading mended. |
| Gather the garbage until it is worth a read | Not built. A table's garbage goes in order, so a resting cell's would hold up a busy cell's. Keeping the files for more backups would delay erasures. |
| **Read the next backup's copy of those rows** | A sound copy is still read afresh, against its committed checksum, before anything goes. Kept files need their checksums for that, from level 5. |

The price is that rot in the resting cell is found when its last older backup ends, and not within the hour. Its rows have a sound copy until then.

## Figures

These are counts, from one run each on a busy machine. The first two are `tamp-lab bench metrics --seed 11 --kinds sstable/series/newest --tables 1 --cells 0 --deep-cells 1 --deep-files 1000 --min-file-mb 20 --max-file-mb 20 --shrink 128`, against d11e688a.
They include the gain of [merging by key range](merges-by-key-range.md), and the CPU that of faster mergers too. Merged files are 4% larger than their inputs there, and were 12% larger, which the bytes include.

| | Before | After |
| --- | --- | --- |
| Arriving live: bytes written for each byte; workers' CPU seconds for each GB; runs met at p99 | 6.6; 201; 32 | 3.08; 80; 29 |
| As a backlog: the first two | 3.5; 109 | 2.07; 55 |
| A busy cell of 300,000 rows, all replaced by one write in ten: listed bytes over the first write's | 11.5 | 0.8 |
| 100 tenants that flush just slower than the quiet time: PUTs for each file; bytes written for each byte | 0.67; 5.0 | 0.17; 1.1 |
| Ten backups of a resting cell end: times that its bytes are read | 10 | 2.7 |

The last three have their "before" from the report that found them.

## Planted bugs

| Bug | Caught by the simulator's |
| --- | --- |
| Every cell merges for space; none does | `TestOnlyACellThatIsOverwrittenMergesForSpace` |
| Gaps are ignored; a cell waits for 30 of them | `TestSteadyFlushesAreNotEachMerged`, the second through the checker |

The simulator has no table that leaves full runs alone, and no test aimed at a backup's copy. The planner's and the collector's own tests have those.

## Wrong guesses

- The leader hears nothing of a cell's first run. So a cell that was replaced seemed to have paused, and merged late. The simulator found that in a fresh seed.
- The first probe needed no ingest. A new leader then found merges that its predecessor had rightly left, and would have rewritten every such cell after each failover. Two model tests caught that.
- With an ingest required, 20 imported full runs went through their tiers and were rewritten twice. A cell whose oldest run has never been merged cannot have had a probe, so it needs none.
