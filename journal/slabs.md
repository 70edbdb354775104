# Slabs, and an apply that hardly allocates

**Decision (stands).** A result is packed once, by the node that its client talks to, and every replica reads it in place.
A cell's newest runs gather in a slab, outside the tree. Most of them are merged there and never enter it.

[A later entry](apply-and-cache-misses.md) changed when slabs are flushed, replaced the look-ahead, and found that huge pages do gain.

## The problem

Every replica applies ten ingests for each job, and that was 46 to 49% of the coordinators' CPU in `tamp-lab bench cycle`.
Each ingest was decoded into messages, searched the tree twice and copied a page.

## What was tried

`BenchmarkReplay` times a follower's work for one job and its ten ingests. The machine was busy, so compare the rows and not the figures.

| Step | µs a job | Allocations |
| --- | --- | --- |
| Packed results, read from the entry's bytes | 58 | 36 |
| Slabs as a write buffer, flushed when a job is planned | 38 | |
| Planning and merging in the slab; jobs share their labels | 23 | 15 |

Two of those 15 belong to the ten ingests, for their slab. The rest are the job's grant, lease and garbage.

On a quiet machine of 16 cores, with 6,000 writers and the data in memory, three alternating runs of the whole cycle gave 15,500 to 18,800 jobs a second before
and 23,300 to 27,100 after. The apply's share fell to 37 to 41%. Other changes landed between those two commits too.

What was left was waiting for memory: an ingest touches its table, its slab and the end of the slab's buffer, and none is in a cache.

| Option | Result |
| --- | --- |
| Huge pages for the heap, by `madvise` | The apply's share fell by 3 points, and the CPU for a job did not. Dropped. |
| Touch what the next 32 results need, in short loops, before applying them | Kept. With 4,000 tables and 6,000 open cells, 33 to 36 µs became 28 to 31. |

## What it costs

- Replicas flush slabs at different times, since only a leader plans. So pages differ between replicas, and nothing logged, stored or compared may depend on where a page ends.
  `TestReplicasAgreeWhateverTheyAreAsked` and `TestSlabsChangeNoAnswer` hold that.
- Each read of a cell has a second form, for the slab.
- A drop, or a scan by the planner, flushes up to 8,192 slabs in one step.
