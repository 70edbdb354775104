# A credential that an override had lost worked again

**Found** by a model, on a secured cluster of six real members. It was in no list and was refused as unknown, yet it committed rows whenever shard 0 had no quorum.

**Cause.** The other shards kept their copies, and nothing removed one that shard 0 had lost. A revocation goes to the copies by digest, so not even one of that name ended it.

**Fix.** Shard 0's leader compares each copy with its own list, once for each incarnation, and suspends what it lacks. A first fix revoked it, and a second model showed that the same secret, made again, was then refused whenever the copies stood in. It reads the copy first, so that a credential that is being made never seems lost.

**Test.** `TestScripts/lost-credential`.

**A shard that comes back late.** One that was down from before the override until shard 0 failed again had heard nothing, and still vouched. Now a node that turns to the copies asks every member for the last list that it had from shard 0, and suspends what those lack.
That alone would lock out a credential that is newer than the lists. So at level 2 each copy names the incarnation of shard 0 that made it, and a list speaks only of incarnations that had ended.
The tests are `TestScripts/lost-credential-late-shard`, `TestScripts/lost-credential-restarted-witness` and `TestWhichCopiesAreTakenForLost`.

At first only the leader logged a suspension. When another node got there first, `TestScripts/lost-credential` waited for that line in vain, in 3 of 48 runs under load. Now every node logs it, and the script reads all their logs. A second model saw that it then no longer proved the leader's part, which `TestShard0sLeaderSuspendsACopyThatItLacks` now does.

**Cost.** A new field in each copy. While shard 0 is down, each read of the copies makes a call to every member, and waits up to 1 s for one that hangs.

**Still open.** That shard vouches if no member that still knows of the override answers. [Level 1 is now covered](second-override-revived-a-credential.md). A member without a replica of shard 0 forgets when it restarts. `TestScripts/known-bug-lost-credential` is the expected failure.
The credential is one that an admin made, and whose revocation was never acknowledged.

**A failed attempt.** A node was made to trust the copies only once it had heard shard 0 since its own start. The script's lost credential then never got in, and the script waited at that step until it was stopped after 110 s.
But a node that restarts while shard 0 is down would serve no credential but the root one, even with no override. `TestARevocationSeenInACopyIsNeverUndoneAndIsFinished` failed too: such a node ignored a revocation in the copies, and later let its holder in. It was undone.

**Why the members cannot close it.** Take two histories in which every member of shard 1 stops after the credential is made, and starts again once every other member is down. In one there was an override in between, and in the other none.
Shard 1's disks and messages are the same in both, so it answers alike. It must vouch in the second, since [other shards go on](../../internal/node/README.md#slow-links-and-a-shard-without-a-quorum) without shard 0. So it vouches in the first.
The override cannot wait for shard 1, since one accident may have taken both. The argument is a model's, and holds for a cluster without a store, or one whose store is down.

**Closed later.** With a store, a credential is copied only once it is settled, so no override loses it. Without one, a shard vouches only if most of its members have heard from shard 0 since they started, or some member knows of the override.
That gives up the second history above. Unlike the failed attempt, it still takes revocations from the copies. The test is now `TestScripts/lost-credential-no-witness`. A shard that is cut off and never restarts still cannot know.

**Not built.** A note in the store could tell the shard, but to rely on it every credential would need the store whenever shard 0 is down.
Members without a replica of shard 0 could keep its last list on disk, which would need a new file in the data folder.
