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


## Wrong guesses

- The first probe needed no ingest. A new leader then found merges that its predecessor had rightly left, and would have rewritten every such cell after each failover. Two model tests caught that.
- With an ingest required, 20 imported full runs went through their tiers and were rewritten twice. A cell whose oldest run has never been merged cannot have had a probe, so it needs none.
