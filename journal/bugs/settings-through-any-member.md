# Settings were missing or old, depending on the member that answered

**Found by** models, testing real processes: one that added members, one that wiped them, and one that followed the manual's export.

**How it showed.** Through a member without a replica, `tamp export` marked nothing, so a routine resume deleted the manifest's files. `import` checked no object,
and `put`, `scan`, `verify` and new workers said that the cluster had no store. Through a recovering member, commands and the server itself used the store of init,
and `config set --store-region` wrote that old address back. With no fault at all, `config show` often lacked the change just made.

**Cause.** Everything took the settings from `Status`, which gave those of the node's first replica as it was: none without a replica, the genesis's from an empty one, and old ones from a follower.
Commands read none as "metadata only".

**Fix.** `Status` takes `current_settings`, and then reads them as a table is read: linearizably, here or through a relay. It reads shard 0, or another if that one is out of reach,
since a change is acknowledged only once every shard has it. `client.Status`, every command that connects, `tamp worker`, and the server's own uses of the store go that way.
`config set` names the revision that it copied from. A plain status shows only the settings of a replica that has caught up, or else ones that were read that way.
`export` sets its mark in a cluster without a store too, because the mark also stops writes. Python takes the store from leases and listings, and needed no change.

**Cost.** One more round trip for each command. `client.Status` now waits for a shard with a leader; `Overview` and `NodeStatus` do not.

**Wrong guess.** Offering a shard an empty cluster record returns its own, through any door. But a deposed leader answers that without asking anyone.

**Tests.** `TestEveryMemberGivesTheSettingsThatWereJustAcknowledged`, `TestARecoveringMemberDoesNotGiveTheSettingsOfInit`, and `cmd/tamp/testdata/member-without-replica.txtar`.
