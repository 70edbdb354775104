# An override on a copy deleted the original's files

**Found** by a model, on real processes, by rehearsing a lost majority on a copy of one member's folder.

**How it showed.** The override was accepted if the original had rebooted in the last minute, ran the second release, or was stopped. After `resume --deleting` the copy deleted the original's live files. It also expired the original's backups, which no pause covers.

**Cause.** The [first fix](copy-of-a-cluster-deletes-its-files.md) took 9 s without a stamp for the original's death. No wait is long enough, since a stopped cluster may start at any time.

**Fix.** An overridden shard reads its exports and takes writes as before. It puts one stamp in the store, but does not log it as written, and a shard without a written stamp deletes nothing and makes no backup.
`tamp config set --accept-store` leaves an object that names the shard's incarnation, and only that ends the wait. An original that comes back finds the stamp and stops deleting too, so both stay whole until an operator chooses.

An accepted store now also starts its series of stamps at once in the minute after a cold start. Before, the decision was applied a minute later, to whichever store answered then.

**Cost.** One more command after every override, and no backup until it is given. Status and the alert say so. A cluster that the first release overrode is asked once, after its upgrade. A leader of the second release does not wait.

**Tests.** `TestAnOverrideOnACopyLeavesAStoppedOriginalWhole`, `TestMembersThatReturnAfterAnOverrideDeleteNoneOfItsFiles`, `TestEachOverrideIsAcceptedOnce`, `TestAnOverrideThatWaitsStillKnowsItsStore`, and `outage.txtar`. The simulator and chaos accept the store after their overrides.

**Rejected.**

- Waiting only if a folder is known to be a copy. An image of a disk is not known for one, and a member that is cut off is none.
- Writing no stamp while it waits. That spares a rehearsal's original the alert, but after a real override the members that come back would delete the new cluster's files.
- Going by the settings' `store_accepted`. A move changes it too, and so does a change from before the override that another shard passes on.
