# One command cost as much as a whole table

**Found by** models, on real processes.

## A small commit loaded every large run

One commit of 900 one-file runs killed a node of 1 GiB, since each cell ended in a run with 1 MB of metadata.

**Cause.** Each such page was kept three times over: as a need of the command, by the cell's slab, and as a changed copy once the slab was flushed.

**Fix.** A large run's page stays where it is, with new pages beside it, and no slab outlives the commit there. Once a shard holds a sixteenth of the node's memory, further cells are read one by one in the apply, and not held.

**Cost.** Such an apply waits for the disk. If it meets a damaged piece there, the replica [drops its state](a-full-or-damaged-disk-ended-the-process.md).

**Test.** `TestASmallCommitDoesNotLoadAllTheLargeRunsBesideIt`.

## A deletion stopped its shard for 4 s

**Cause.** The leader tested up to 20,000 files against each of a condition's 1,000 parts in one step.

**Fix.** It judges them in steps of 32,768 tests, before it plans the round. Another table's slowest ingest fell to 0.18 s.

**Test.** `TestALongConditionIsJudgedInSteps`.
