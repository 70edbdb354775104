# Deleted rows outlasted the purge period where no merge could reach the oldest run

**Found by** a model, by reading the planner, and then shown in its tests.

**How it showed.** A deleted row stayed in the table's files for good if its tombstone lay above a quarantined run, above more than 40 runs that were too large to join, or above a full run while no worker honoured cut keys.

**Cause.** A purge was only ever a merge from the cell's oldest run, and only a cutter could have a full one.

**Fix.** Both changes are in the leader's planning, so the log and the catalog's checks are as they were.

- A tombstone that such a merge cannot reach *sinks*. A purge of up to 40 runs under it drops the rows that it hides there, keeps the tombstone, and puts it in the oldest of them that has room.
  That repeats until it is within reach of the oldest run, or lies just above a quarantined one. The leader tries each sinking once in a period, so one that finds no room does not loop.
- Any worker may have a purge of full runs, if each island with tombstones is within the size of its ordinary jobs: 40 times the full size.

**Cost.** Files that a delete overlaps may be rewritten once for each 39 runs that its tombstone sinks through. A worker that honours no cuts may do in one job a purge that cutters would have shared.

**Tests.** `TestRowsThatAreNewerThanAQuarantinedRunArePurged`, `TestATombstoneSinksThroughMoreLargeRunsThanAMergeTakes`, `TestAWorkerThatHonoursNoCutsPurgesAFullRun`, and the property test `TestDeletedRowsLeaveDeepAndDividedCells`.

**A second cause.** While a tombstone lay just above a quarantined run, the leader had no time to wait for, and forgot the cell. The next ingest made it known again as one without tombstones, so no purge followed the mending.
A cell whose purge is blocked is now kept. `TestATombstoneGoesOnceTheRunUnderItIsMendedThoughMoreRowsHaveCome`.

## Still open

**A row in a quarantined run: no fix is possible.** It leaves the files only if its file is dropped or rewritten. Dropping loses the file's other rows, and rewriting needs a worker that can read it, which each retry looks for.
The tombstone must stay too, or the row would come back with the mended file. `TestKnownBugADeletedRowInOrUnderAQuarantinedRunIsNotPurged` shows this and the next.

**A row in an older run than that.** A job of the row and its tombstone has one output, and the quarantined run may hold any of its keys. Above that run, the output's old rows would hide newer ones. Below it, the tombstone would no longer hide that run's row.
So no job of today's kinds is sound. One that writes below and also leaves its newer inputs listed would give the right rows, but lists a file beside its ancestors, which promise 3 forbids.
A job that only filters the older file by the newer one's tombstones would do. It could now be a kind of [rewrite](../deleting-rows.md), and **it was not built**.
It would be the only job that drops rows on the word of a file which it does not replace, so the catalog, the checker and each format would need a new rule. Nor could it make the promise true: if the quarantined run's range has the key, that run may have the row too.

**An island of over 1 MiB of metadata, with no cutter.** A job must hold all of an island, and only cut keys divide one. `TestKnownBugAPurgeWithMoreMetadataThanAnyJobNeedsAWorkerThatCuts`.
The limit was first 40 full sizes, since a job that fails is split into rewrites of single files, which succeed, so the purge would start again for ever.
Such a job is now granted once no cutter has asked for ten minutes, and after a failure each leader tries it once in a period.
A higher limit would only move the bound, since an island can have 50 MiB of metadata and a message 16. Cuts could be imitated, by parts that lift an island's older files into the tombstone's run a few at a time.
That **was not built**: it is a second way to do what cut keys do, only for mergers that lack the first. Both built-in formats have it.

**39 runs in a row with no room**, each at 10,000 files or 1.25 MiB of metadata. The tombstone drops their rows, and cannot sink further. Overfilling a run would make a table that no import takes.
A wider merge was rejected, since each step of one reads all its metadata on the shard's loop. `TestKnownBugATombstoneAboveManyRunsWithNoRoomIsNotPurged`.
A tombstone's run that overlaps nothing under it could change places with the others. That was rejected on paper: their files would rise to newer positions, which the checker counts as a breach of promise 3.
The filtering job above would take the rows here too. With short keys and the default target size, such a cell has about 50 TB.
The wider merge was later measured, with runs of 10,000 files on a busy machine. Planning and applying its first step took 0.6 s for 39 runs, 1.2 s for 79 and 2.1 s for 159. So it would only move the bound, and make every job of the shard start late.
Making room, by lifting some of the oldest run's files into the tombstone's run, was worked through on paper. The next 39 runs then have no run with room to lift into.
