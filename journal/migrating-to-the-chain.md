# From stamps to the chain

**Decision (stands).** A shard that comes from an earlier release commits at once, but ships, promises and deletes nothing until it has read that release's records in the store.
It logs them in the entry that opens it. Any doubt waits for `tamp takeover`. The code is `internal/chores/migration`.

## The problem

The chain deletes whatever its own log has condemned. Earlier releases kept part of the truth outside the log: an export's mark on a backup, a restore's mark,
backups that an override forgot, related clusters' exports, and revocations after a backup. A chain that began without them would expire an exported backup within a day.

| Option | Why not |
| --- | --- |
| Keep reading the old records before each delete | That is the design which the chain replaces, and most of its code. |
| Refuse to upgrade until the operator has cleared drills and exports | A crashed cluster must open too, and an export may be needed for years. |
| Read once, and log the result | Chosen. |

## Files that no hold covers

A hold keeps files as they leave a table, so it can do nothing for those that are garbage already. The old collector kept such garbage by listing the store each time.

| Option | Why not |
| --- | --- |
| Pause the tables' deleting | The operator's only way on would be to give the export up. |
| Take a new hold, and move the garbage into the kept files | It would keep every live file, not just the shared ones. It would also call files needed that the old collector had deleted but not yet reported. |
| A *claim*: a last token, for one table or for as long as a backup exists | Chosen. The collector holds a removal that has such a file, as it did before. |

A backup that the shard finds in the store gets a hold with no counters, numbered below all others, so that it can be listed and deleted. A claim on a table that was already dropped has no command that ends it.

## Details that were not obvious

- The epoch at the upgrade is that of the last cold start, and not a new one. A new one would have made every open ingest wait for a link, and left all earlier orphans unswept.
- The last stamp has the highest counter and no random part. An old copy's next series wraps around and stays below it. Two new copies need not tell their stamps apart, since the chain does.
- If the chain has a link already, the shard has lost, whatever its stamps say. Without that check, old folders that started after the upgrade would need two takeovers.

## What the recorded clusters found

- A restore that kept its backup's credentials vouched for one that had been revoked since, until the migration had read the store. It now vouches for none until then.
- Copied folders migrated, and so left the stamp that stops their original, because the check for copies covered only phases that claim.
- A backup that was asked for while the shard waited for an operator was retried for ever. It is now refused with the reason.

One more hole came from reading. A related cluster that is already upgraded makes no more backups of the old layout, so it is invisible to a later migration, unless its restore's mark is still there.
Restoring its parent's old backup would then have merged away and deleted its live files. A relative with a last stamp and no mark now counts as a clone of the newest backup.

## The pause

Three nodes and 24 shards held a million imported files in 4,000 tables, on four cores of a machine with a load of 50 to 70. All were killed, and started with the new program.
The third release's workers, Go client, Python package and `tamp put` ran throughout, and every row was there afterwards. Each row is one run, in seconds from the start.

| From | Sync markers | Ready | Python's longest wait | Go's longest wait | Every chain had begun |
| --- | --- | --- | --- | --- | --- |
| The third release | Kept | 5.7 | 5.6 | 4.4 | 7.2 |
| The third release | Lost | 5.6 | 6.5 | 11.9 | 11.3 |
| The second release | Lost | 7.0 | 7.5 | 43.9 | 43.2 |

Without markers the start is cold, so the Go client's block of tokens is of an earlier epoch, and its commit waits for a link.
The watch for an original first began after the conversion, and that wait was 21 s. It now runs from the start of the process.

The second release's 44 s misses the goal of 30. That release stamps only every 30 s, so for that long the real cluster looks just like an image beside a running original. None of these was built.

| Option | Why not |
| --- | --- |
| End the watch once a writer is waiting | An image that got one writer would take the chain. Its original would serve on, knowing nothing of chains, and lose all its later commits at its own upgrade. |
| Call such ingests late | A writer whose upload is done would have to start again, and need not know how. |
| Count the watch from the last stamp's time in the store | It would save 15 s on average, and nothing if that stamp is fresh, as after the backup that the upgrade begins with. |
