# Rebuilding lost outputs

## The problem

A bucket's asynchronous copy gets a merge's small link before its large output. A restore from that copy lists an output that is not there,
although all of its inputs are. In one trial on MinIO's replication, five such files held 3.05 of 6.94 million rows, and Tamp's only advice was to remove them.
A store that loses an output with no restore is the same case: the collector holds the inputs, and no command could use them.

## The design

- `TraceFile` reads the table's garbage, the files that backups keep, and unneeded imports. Each record names the token that replaced its files, so they link up through any number of generations. No new state is stored.
- [Package ancestry](../internal/core/ancestry/ancestry.go) chooses survivors so that no row is read twice.
- `tamp table rebuild`, which `tamp salvage` also runs, merges them under an ingest's lease. It reads each ancestor's row count and key range from the file, since a record has only names. Two cut keys part the lost file's rows from its siblings'.
- From level 5, [the catalog](../internal/core/catalog/rebuild.go) puts the result at the lost file's position, only if the row count, the key range and the digest are those of its record. So a wrong plan or a faulty merge changes nothing.
- The lost file becomes garbage whose successor is the new one. The collector's rules are unchanged: it keeps the ancestors until it has checked the cell's later files, which is why the new file's token must be the later one.
- A producer's replay of a lost ingest takes the lost file's position by the same comparison. It therefore hides no later write, and a newest-wins table needs no consent.

## The options that lost

They were judged by reasoning, and none was built.

| Option | Why not |
| --- | --- |
| List the inputs again | A sibling output may have been merged onward, which doubles rows. Deleted rows would return, and a condemned input may still be deleted. |
| A job that the dispatcher leases to workers | It needs a stored job whose inputs are in no run, a capability, and rules for retries and quarantine, all for a rare event. A worker also needs each input's row count and key range, which only the files or the chain have. The commit's check would be the same. |
| Keep whole file records in garbage | Every commit would pay, a deleted key would stay in the catalog as a file's bound, and existing garbage would still lack them. |
| Replay the chain for the inputs' records | It gives checksums, which the final digest makes unnecessary, and it fails once the chain is trimmed. |
| Rebuild each missing generation in turn | An intermediate file's key range is not recorded, so its rows cannot be told from those of a missing sibling. |
| Lower the producer's sequence | Later batches would be added twice, and in a newest-wins table the replay would hide later writes. |

## What it costs

The merge runs on the operator's machine, one file at a time. Each lost output of a merge reads all the ancestors that overlap it, and uploads spare files on both sides, which the sweep removes.
The commit path gains one look at a record, for results that name a producer.

## What it does not do

- A deletion or a downsampling is not repeated, so its output does not match. The operator can take the result with `--accept-data-loss`, and after a deletion must add `--undo-deletions` and delete again. A finished deletion's keys are erased from the catalog on purpose.
- A lost ingest that was already merged is named by its path only. The catalog has no digest for garbage, so no replay can be matched with it.
  At first such a replay was called a duplicate, although its rows were gone. Now a replay hears *sequence used* while it overlaps a given-up file and has no live twin. Once rows are given up, the table forgets its producers' earlier commits, with the same effect.
- A replay does not take a lost file's place after a drop of columns, which changes its digest. Nor does it if only some of its files are lost and the commit is too old to compare.
- Where a backup keeps some of a merge's inputs, their order among the others is inferred from the backups that name them, and then from their tokens. A wrong order fails the digest in a newest-wins table. The rebuild then tries up to 64 orders, and takes no result that does not match, even with consent. In an append-only table it can only reorder rows with equal keys.
- Inputs that the catalog has deleted, and that a rolled-back store has again, are in no record. `remove-file` names them.
- Only the built-in formats are merged, and only files with a digest can match.

## Wrong guesses

The first trace built a token's prefix without its lane letter, so no output found its merge. The test of the planner used made-up paths, and passed. The run on real processes failed.

Inputs were first ordered by token alone. A client takes tokens in blocks, so a later write can have an earlier token, and the digest refused the result.
Ordering by backups first was still wrong in 2 of about 90 random histories, and consent then brought overwritten values back. Kept records now stay in their stored order, and other orders are tried.
One of 24 random histories, with two backups and merges of several outputs, still fails to match. Its cause is not traced. Its result is now refused.
