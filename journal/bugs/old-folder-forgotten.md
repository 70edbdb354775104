# An old data folder passed for a sound one

**Found by** a model, putting old copies of folders back under real processes.

**How it showed.** (1) A node was stopped while it loaded its second shard from an old copy. At the next start that shard served its old state, without 50 acknowledged rows.
With three or five replicas such a disk counted towards the majority of good ones. (2) An old copy from before a move led the moved shard beside its real leader, and both acknowledged writes.

**Cause.** Each shard judged its own pair in the sync marker, when it had loaded. (1) Any shard's first write renewed the marker, which the next boot then took for one that the disk had outgrown.
(2) A shard that has moved has no pair, so nothing spoke against its old copy. The node was then serving, and a serving node ignored gossip from a member that it did not know.

**Fix.** The log judges itself as a whole at boot. If it lacks a record that the marker names, every shard that the marker does not vouch for is old, and the first record says so for all of them at once.
After a reboot there is no marker. A member with lone replicas then takes a stranger's placement for a minute, and such members gossip every second.
If a lone seat has moved that it never handed over, it knows its folder for an old copy, and its other shards wait for an override too.

**No fix is possible** for the rest, and it breaks no promise. After a rollback together with a reboot, a lone replica serves until the new holder's gossip reaches it, which is within a second if that member is up. Nothing on the machine can show it sooner.
That is a rollback of a majority of the shard's disks, which [the guarantees](../../docs/guarantees.md#what-is-not-promised) leave out.

**Tests.** `TestAnOldFolderIsStillKnownAfterAStartThatWasCutShort`, with 1, 3 and 5 replicas, and `TestAnOldFolderDoesNotLeadAShardThatHasMoved`.
