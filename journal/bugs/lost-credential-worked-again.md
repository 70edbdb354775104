# A credential that an override had lost worked again

**Found** by a model, on a secured cluster of six real members. It was in no list and was refused as unknown, yet it committed rows whenever shard 0 had no quorum.

**Cause.** The other shards kept their copies, and nothing removed one that shard 0 had lost. A revocation goes to the copies by digest, so not even one of that name ended it.

**Fix.** Shard 0's leader compares each copy with its own list, once for each incarnation, and suspends what it lacks. A first fix revoked it, and a second model showed that the same secret, made again, was then refused whenever the copies stood in. It reads the copy first, so that a credential that is being made never seems lost.

**Test.** `TestScripts/lost-credential`.

**Still open.** A shard that is down from before the override until shard 0 fails again has heard nothing, and still vouches. `TestScripts/known-bug-lost-credential` is the expected failure.
The credential is one that an admin made, and whose revocation was never acknowledged.

**A failed attempt.** A node was made to trust the copies only once it had heard shard 0 since its own start. The script's lost credential then never got in, and the script waited at that step until it was stopped after 110 s.
But a node that restarts while shard 0 is down would serve no credential but the root one, even with no override. `TestARevocationSeenInACopyIsNeverUndoneAndIsFinished` failed too: such a node ignored a revocation in the copies, and later let its holder in. It was undone.

**Why the members cannot close it.** Take two histories in which every member of shard 1 stops after the credential is made, and starts again once every other member is down. In one there was an override in between, and in the other none.
Shard 1's disks and messages are the same in both, so it answers alike. It must vouch in the second, since [other shards go on](../../docs/limits.md#a-shard-without-a-quorum) without shard 0. So it vouches in the first.
The override cannot wait for shard 1, since one accident may have taken both. The argument is a model's, and holds for a cluster without a store, or one whose store is down.

**Not built.** Two things would narrow it. A note in the store could tell the shard, but to rely on it every credential would need the store whenever shard 0 is down.
And a member that saw the override and is still up, as two are in the script, could pass on shard 0's incarnation. Each copy would have to store the one with which it was last compared.
