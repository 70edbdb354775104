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

## The order of the ancestors

A newest-wins table needs the true order. [Three faults](bugs/a-rebuild-merged-ancestors-out-of-order.md) gave a wrong one. Records now keep a rank where backups split a merge's inputs, and the plan sorts the ancestors by their merges' positions.

## Searching by the digest

The lost file's digest judges any guess, so a rebuild may try several, each at the cost of a merge: other orders, a deletion that the operator names, and [the uploads of replays](bugs/a-replay-did-not-bring-back-a-merged-ingest.md) in the places of lost ancestors. It makes at most 64 tries of each kind.

## What it does not do

- A downsampling is not repeated. One try passed the table's rule to the merge, and its result still did not match. The likely cause is that a fold moves rows' keys, so the lost file's range does not select its inputs. That was not confirmed.
- A deletion is repeated only if the operator names it, since a finished deletion's keys are erased from the catalog on purpose. The command line takes one, and all that are named cover the same inputs.
- The search among replays can run out of tries, if the lost ingests are not among the latest that were replayed. It takes no replay that went into a pack, and none from before a drop of columns for an ingest that was merged. `--accept-data-loss` and a new write remain.
- A replay takes a lost ingest's place after a drop of columns only if the commit is among those that the table remembers.
- Below level 5, the order of a merge's inputs is inferred where a backup keeps some of them. The rebuild tries up to 64 orders, and takes no result that does not match, even with consent.
- A key that a merge dropped with its tombstone, and that was written again in a file which was then moved, has an order that no record gives. Three readings are tried. A history that needs different ones for two files would fail, and none was seen.
- If Tamp has deleted a generation between a lost file and the ancestors that a backup keeps, the link is gone. Restore the table from that backup.
- Only the built-in formats are merged, and only files with a digest can match.

## Wrong guesses

The first trace built a token's prefix without its lane letter, so no output found its merge. The test of the planner used made-up paths, and passed. The run on real processes failed.

Inputs were first ordered by token alone. A client takes tokens in blocks, so a later write can have an earlier token, and the digest refused the result.
Ordering by backups first was still wrong in 2 of about 90 random histories, and consent then brought overwritten values back. Kept records now stay in their stored order, and other orders are tried.
The backups were then blamed for all that was left, but most of it came from merges in parts, and needed no backup.
