# Four seeds that failed the chain's checks

**Found by** models that ran fresh seeds. A seed's run changes with the code, so each is given by its steps.

**A restore went on in a copy of the bucket that nobody had checked** (`TestDisasters`, 1043361; fixed).
A restore's takeover skipped the search for files, since init had made it. But this one was interrupted, and repeated with `--moved-to` for a copy that lacked a file.
Shard 1 claimed nothing there, while shard 0 opened with a complete backup that named the file. Nothing was lost. `plan.run` now always searches with `--moved-to`.

**Garbage stalled behind a dead node's replay** (`TestDisasters`, 1044469; fixed). The fault was the simulator's.
All its nodes shared the flag that lets one shard of a process replay its chain. A node crashed during a replay, so the flag stayed set, and three equal replicas that were all copies never got a referee. Each simulated process now has its own.

**A move with no seal swept its copy of a twin's upload** (`TestDisasters`, 1039421; [no design can fix it](what-no-store-knows.md)).

1. The original grants an ingest, and moves with `--old-store-gone`. An image of its disks starts, and commits that ingest. A mirror copies the upload to the new store.
2. The old store has been rolled back meanwhile. The image claims a turn there just before the original's note arrives, settles a link, and acknowledges the ingest.
3. The original deletes the upload from the new store, as an orphan of its own epoch.

The check wants an acknowledged row in each store that has had it. The row is in the old store's chain, where it was promised, and nothing in the new store tells of it. But the two stores have forked, and emptying the old one then loses the row.

**A claim was not above its log's last turn** (`TestSlowChecksBesideChangesOfLeader`, 402; fixed). The fault is the shipper's.
`beginTurn` read the log and the store in term 1, waited 3 s for the store's clock, and claimed turn 1 in term 3. Another leader had used that turn meanwhile.
By a reading of the code, it costs only a retry: the second listing must end with the claim, and the log refuses a cut of an old term, or one that is not above its last name. The shipper now takes a fresh view just before the claim, and starts again if the term has changed.
