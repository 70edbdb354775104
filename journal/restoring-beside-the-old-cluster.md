# Restoring beside the old cluster

**Still stands, with additions.** A restored cluster also holds the garbage that it inherits, and backups are dated by the store's clock: see [stamps](stamps.md).

A restored cluster shares its files with the old one, which may be dead, cut off, or in good health while someone runs a drill. Both have collectors.

## Who may delete what

| Option | Fault |
| --- | --- |
| Only pause deleting in the new cluster | The old one expires the backup a day later and deletes files that the new one lists. Dropping a table in a drill deletes production's files, since a drop lifts the pause. |
| The new cluster adopts the old backups and expires them | A drill deletes production's backups. |
| A fence object that stops the old collector | A drill stops production's collector, and every round pays a request. |
| **Mark the backup, and inherit its hold** | One backup's files stay until an operator deletes it. |

The last was built. The hold is in the frozen state already, so inheriting it took no code, and the files that the two clusters share live are exactly those that the backup names.
A restore writes its mark and then looks for `complete`; expiry deletes `complete` and then looks for a mark. On a store that is consistent for a read after a write, they cannot both succeed.
No cluster deletes another's backup. A hold ends when its backup is seen to be gone, which also made deleting a backup a plain deletion in the store, with no call of its own.

## Starting Raft from a backup

Each member downloads its shards during init, applies the same change of incarnation, and stores the result as a snapshot at index 1.
Marking those disks as recovered would have needed no change to the boot protocol. But a recovered member vouches for its cluster, so empty nodes started with `--join` could join after the first
member's init, and leave one disk of three with data: a state that needs an override. The snapshot has term 0 instead, which no leader can write, and a group is born when no member has anything later.

## Expiry by count

An age limit deletes every backup when a clock jumps ahead, and the last good one when backups have been failing for a day. A count does neither. The schedule does use the wall clock,
because shard time stands still in an idle cluster; a wrong clock there costs one early backup, or one failed one.
