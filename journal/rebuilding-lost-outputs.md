# Rebuilding lost outputs

## The problem

A bucket's asynchronous copy gets a merge's small link before its large output. A restore from that copy lists an output that is not there,
although all of its inputs are. In one trial on MinIO's replication, five such files held 3.05 of 6.94 million rows, and Tamp's only advice was to remove them.
A store that loses an output with no restore is the same case: the collector holds the inputs, and no command could use them.

## The design

- `TraceFile` reads the table's garbage, the files that backups keep, and unneeded imports. Each record names the token that replaced its files, so they link up through any number of generations.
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
| Lower the producer's sequence | Later batches would be added twice, and in a newest-wins table the replay would hide later writes. |

## What it costs

The merge runs on the operator's machine, one file at a time. Each lost output of a merge reads all the ancestors that overlap it, and uploads spare files on both sides, which the sweep removes.
The commit path gains one look at a record, for results that name a producer.

## The order of the ancestors

A newest-wins table needs the true order. [Three faults](bugs/a-rebuild-merged-ancestors-out-of-order.md) gave a wrong one. Records now keep a rank where backups split a merge's inputs, and the plan sorts the ancestors by their merges' positions.

## Repeating each merge

At first a rebuild made one merge of all the survivors, and guessed the rest: other orders, and which [uploads of replays](bugs/a-replay-did-not-bring-back-a-merged-ingest.md) stood for lost ancestors. The lost file's digest judged each guess, up to 64 of each kind.
No larger limit could have made that complete. Choosing 20 of 100 replays has over 2^64 answers, so a wrong one would match the digest too. And no one merge repeats a downsampling that an ordinary merge has followed.

So from level 5 [the record of a job's inputs](../internal/core/runstore/making.go) has what a repeat needs, and no key or value:

| Recorded | What it settles |
| --- | --- |
| 32 bits of each input's digest, its *mark* | Which spare has a lost input's rows. Each spare is read once, so the work is linear. |
| Whether the job dropped tombstones or deleted rows, and its rule of downsampling | What to do with the inputs, also after the table's rule has changed |
| Each output's row count, if there are several | Where to cut the repeat. A key range would have kept deleted keys in the catalog. |
| The offsets of each input that a commit from a log wrote | [Which stretches to replay](bugs/a-rebuild-forgot-old-offsets.md) |
| Each deletion's number and the inputs that it covered, and how many rows went | [How to repeat them](bugs/an-inexact-rebuild-repeated-no-deletion.md) when no digest can match |

[A rebuild](../tableops/rebuildsteps.go) still tries the one merge first, since it is the cheapest. It then makes each missing generation again, and checks it by its mark. With the guesses turned off, that alone rebuilt every lost file of 96 random histories.
The record of a merge of ten files grows by about 55 bytes. A trace of over 20,000 ancestors now comes in several answers, where it was cut short.

The first try at a downsampling failed since it cut at the lost file's first key before the fold. A folded row has the key of its last sample, so that cut dropped the first step's other samples.

Spares are looked for in packs too, by [their indexes](packs.md#the-design), at one request for each pack of the shard.

A rebuild that cannot match the digest has [a design of its own](rebuilding-with-a-loss.md).

## What it does not do

- Once Tamp has deleted a merge's inputs, it has no record of them. If a store that was rolled back has them again, the rebuild guesses: all the spares in the lost file's range, or the earlier ones, with and without the packed ones. That fails if other cells have spares with the same keys.
- A merge from before level 5 has no such record. For those the rebuild guesses as before, also that the table's present rule folded them. If a backup kept some of their inputs, it takes no result that does not match, even with consent.
- A deletion is repeated only if the operator names it, since the catalog keeps only a short description of a finished one. Where no digest can match, [the name must match that](bugs/a-rebuild-believed-a-misnamed-deletion.md).
- A transform is the user's own code, so only Go's call can be given it.
- A merge drops or widens columns as the table does today, so a file from before such a change does not match. Consent takes the result, which lacks no row.
- A replay takes a lost ingest's place after a drop of columns only if the commit is among those that the table remembers.
- If Tamp has deleted a generation between a lost file and the ancestors that a backup keeps, the link is gone. Restore the table from that backup.
- Only the built-in formats are merged, and only files with a digest can match.

## Wrong guesses

The first trace built a token's prefix without its lane letter, so no output found its merge. The test of the planner used made-up paths, and passed. The run on real processes failed.

Inputs were first ordered by token alone. A client takes tokens in blocks, so a later write can have an earlier token, and the digest refused the result.
Ordering by backups first was still wrong in 2 of about 90 random histories, and consent then brought overwritten values back. Kept records now stay in their stored order, and other orders are tried.
The backups were then blamed for all that was left, but most of it came from merges in parts, and needed no backup.
