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
