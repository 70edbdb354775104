# Clones and salvage

[The chain](the-chain.md) made a restore take the store from its cluster, and let a cluster lose. That left two gaps. A rehearsal had been a restore beside a running cluster, which was no longer possible.
And a cluster that loses and takes over again drops the commits that it had acknowledged and not yet shipped.

## Clones

| Option | Verdict |
| --- | --- |
| An ordinary `init`, then `tamp import` of the backup's export | Its checks would be the command's, not the server's. An interrupted one would serve some tables, and a run too large for one request could not be imported. |
| Adopt the parent's state, and teach the collector which files are not its own | Paths are made from the root, and every place that deletes would need the rule. |
| **Build a state in which every file is imported, and adopt it as a restore does** | Chosen. The takeover already loads a shard whole, refuses all until then, looks for every file, and can be repeated. |

No collector is given an imported path until an operator releases it. The first plan was to refuse that release in a clone. But `tamp unneeded` would then have listed the parent's live files as safe to delete by hand, so in a clone they never become unneeded.
That a cluster is a clone is in its state and not its genesis, since a restore of it has a new genesis.

The clone does not take the client's word that the parent keeps the backup. It reads the parent's head, and wants its own id among the backup's uses, with no claim after that link.
The nodes get their genesis before the parent is asked to keep anything. The other order leaves a backup kept for ever for an id that a repeat would not use.
A repeat of the command ends in a takeover, which would have taken over a finished clone's copied folders unasked. So that takeover leaves alone every shard that has its first state.

A stopped parent could have been given the tag as an export with no cluster gives it, by taking over its chain. That costs the parent its last commits, which is the harm that a clone must not do, so it is refused.

## Salvage

A catalog keeps each ingest's packed runs until a settled link has them. The hard part is to tell which of a loser's the winner has too.

| Option | Verdict |
| --- | --- |
| Ask the winner's verdicts | They last ten minutes. |
| Number the ingests of an epoch, and compare the numbers | Wrong. A copied disk can end with an entry that never committed, so the two histories have different ingests of one number, and the original's acknowledged one passes for present. |
| Take those whose files the winner does not know, and that are still in the store | Exact while deleted files stay deleted. But a stale copy would report as lost what its original had long since merged, and a bucket that is copied without deletions would bring old rows back. |
| All that the winner had settled within that epoch, or up to an equal running hash, and then the test by files | Built first, on the guess that the cases left to the files were too rare to meet a copied bucket. One disaster seed in 1,500 met both, and committed rows twice. It also read a whole table in one entry. |
| **The same counts, and the ids of all other ingests** | Chosen |

The others are those that settled only after their epoch, or were committed under an earlier epoch's token. That is a few seconds' ingests for each cold start, and a shard keeps the last 262,144.
A lost ingest carries its first epoch and count through lists and copies, so a second takeover judges it by the same rule.
Two cases stay unknown: the winner has forgotten ids of that epoch, or the loser cannot show that its log had the winner's settled hash. Such an ingest is listed as doubtful, and a salvage refuses it unless a producer's sequence decides.
Dropping the second kind would be right if every copy of a disk began a new epoch. A perfect image does not, so it is kept.

Files are copied, not taken in place, since backups decide what they name by a file's token. The entry that commits a copy also takes the ingest off its list, so the commit needs no producer of its own, and keeps the writer's sequence.
A copy has its original's id, and a shard remembers the ids that have left its lists. Without that, a cluster that lost again during a salvage, or a second stale disk, would list them twice.

In a newest-wins table, salvaged rows would hide later ones. Each ingest notes the sum of the hashes of its table's writes before it. (Counting bytes failed: batches of one size, and erasures, looked like no write.) It goes in unasked only if the table is at that figure again. That covers the winner's writes, later ones, and ingests that there was no room to remember.
An ingest that replaced cells is never salvaged. Adding its rows would count them twice, and replacing could drop the winner's.

At first a Parquet table had to have the lost spec, or one that extended its options. A test with real files found that nearly any change of the schema then blocked a salvage for good.
The lost schema is now admitted as an import's is. Two histories can give one field id to different columns, and only rewriting the file mends that. A coordinator decodes no file, so those are left to `tamp put`.

## Uploads of earlier epochs

A standing permission to sweep them would also take what a twin acknowledges later, so an operator's entry allows one pass, in one epoch.
The pass lists only the incarnations since the chain could begin. Older ones can hold the files of an earlier release's related clusters and their backups, of which this catalog knows nothing.
At first it listed only those in which this log had named a link. The simulator overrode from a disk that was older than the first link, and found uploads left for ever.
