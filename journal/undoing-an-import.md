# Checking an import, and undoing one

**Decision, which stands.** An import compares the manifest with each built-in file's footer. An import that nothing has used can be undone.
An export carries a running checksum. Only the chosen options were built.

**Problem.** A manifest with wrong keys imported, and reads by key then missed rows. Since [a path is imported once](a-path-is-imported-once.md),
the mistake could be mended only by copying every object. An export counted its lines, so one with two lines swapped imported, and old values won.

| Way to undo | Why not |
| --- | --- |
| Forget each path in the ledger | The ledger keeps only hashes, so it would need a scan or the whole manifest again, and an entry in the log for each batch |
| Let a dropped table's paths be imported again | Its garbage may still be deleted, under the new table |
| **One mark that voids all of a table's entries, only while the table holds just what was imported** | |

Such a table has no garbage, and the undo makes none, so it can never delete an object. The table's shard logs the drop before the ledger's shard
logs the mark, so no path ever has two tables. The voided entries keep their 36 bytes until a path is imported again.

**The export's checksum** runs over the lines so far and stands on each, so the error names the first line that is wrong. One checksum at the end would
say only that something is. People do edit exports, to rename a table, so `--edited` waives it.

**Cost.** The footers add requests for each file: `--prefix` imported 8,000 small files from a local store in 1.5 s, on a busy virtual machine.

A million files, without the check of the store, took 25 s against the last release's 21 s, in one run each. Over a third of the coordinators' CPU time is in searching
the ledger's tree. A first comparison showed 26 s against 15 to 20, but the old release's three shards had put that table in the ledger's own shard, which saves a step.
