# How the catalog holds files

**Decision, which stands.** Runs are packed into immutable pages that span cells, and a page is its own snapshot form. A cell's newest runs now wait in [a slab](slabs.md) first.

**Problem.** The prototype spent 24% of the leader in the apply and 19% in garbage collection, and
243 bytes a file. Its records were structs with three strings in a copy-on-write tree, copied after
every batch, and it reserved and removed inputs one by one. The budget is 150 bytes a file at 20 million
files, and a cell may hold a single run, so nothing may be paid for each cell either.

**Options**, weighed on paper before any was built. Sizes are estimates for 16-byte keys.

| Layout | Bytes a file | Tree operations for a job of 10 | Pointers for the collector |
| --- | --- | --- | --- |
| A tree item for each run, with a packed record | about 160, since appended nodes are half full | 12 | 1 a file |
| A tree item for each cell's runs | the same when cells have one run | 3 | 1 a cell |
| **Pages of packed runs that span cells** | about 90 | 3 | 1 in about 20 files |

**Choice.** Pages: immutable strings of up to 2 KiB in `tidwall/btree`, keyed by their last run.

- A path is not stored. It is made from the token and a short name.
- A reservation was one span in a second, small tree. It is now bits in a bitmap: see [following the bottleneck](following-the-bottleneck.md).
- A page is its own snapshot form, so saving and loading decode nothing.
- A grant carries its inputs packed. The client's own stream expands them, off the step loop.
- Trees are copied when a reader asks, not after each batch. The first plan had them published before the
  acknowledgement; since a read runs on the loop after its ReadIndex anyway, taking the copy there gives
  the same answer, and a table that nobody reads never pays for copy-on-write.
- Verdicts are 16 bytes in pages indexed by the token's counter. Garbage is a packed log for each table.

**Cost.** Every change copies a page, and finding a run in a page is a scan. So a cell's newest runs now wait in [a slab](slabs.md).
