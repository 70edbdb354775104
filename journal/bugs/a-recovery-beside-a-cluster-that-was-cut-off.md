# A recovery went ahead beside a cluster that was cut off from its store

**Found by** a model, reading the code, and then shown on the real programs. A cluster lost its way to the store, and went on acknowledging commits, as promised. A restore saw no new link and took the store. A salvage brings back only plain ingests.

**Cause.** A recovery judged by the store alone whether the old cluster runs.

**Fix.** Shard 0's links have the members' addresses. A restore, an override or a takeover asks there, and is refused while some shard of that cluster has a leader and takes writes. A copy of the bucket, whose original has gone on, is still fine.

**Cost.** Up to 3 s, if the old machines are silent. The addresses in each link of shard 0.

**Test.** `TestARestoreIsRefusedBesideAClusterThatIsCutOffFromTheStore`.

## Still open

This was open until level 5, when [the store lease](../the-store-lease.md) ended it.

The old cluster may be out of the recovery's reach too, or [be paused](a-paused-cluster-answered-before-it-looked.md) and resume with no store. To it, that is the same as a store that is down, where promise 1 has it acknowledge commits. To the recovery, it is the same as a cluster that has burnt, where promise 1 has it restore. No design does both and avoids the loss.

Giving up the first half was tried. Each shard looked at the store every 3 s, and served only within 7 s of a good look, which is before any other copy may win. That ended the loss in the test below.
But a plain outage of 10 s then left a command with no answer, and an idle shard asked the store 16 times as often. A longer lease only moves that point, and every restore and cold start would have to wait it out.
It breaks promise 1 in every outage of the store, to guard against an operator who skips the first step of a restore. It was left out.

`TestAClusterThatNobodyReachesAcknowledgesNoChangeAfterARestore` showed what was left, and now shows the fix.
