# A credential that an override had lost worked again

**Found** by a model, on a secured cluster of six real members. It was in no list and was refused as unknown, yet it committed rows whenever shard 0 had no quorum.

**Cause.** The other shards kept their copies, and nothing removed one that shard 0 had lost. A revocation goes to the copies by digest, so not even one of that name ended it.

**Fix.** Shard 0's leader compares each copy with its own list, once for each incarnation, and suspends what it lacks. A first fix revoked it, and a second model showed that the same secret, made again, was then refused whenever the copies stood in. It reads the copy first, so that a credential that is being made never seems lost.

**Test.** `TestScripts/lost-credential`.

**Still open.** A shard that is down from before the override until shard 0 fails again has heard nothing, and still vouches. `TestScripts/known-bug-lost-credential` is the expected failure.
Its disks and its peers are the same as if there had been no override, when it must vouch. An override cannot wait for it, since one accident may have taken both. Only a note in the store could tell it, and every credential would then need the store whenever shard 0 is down. That was not built.
The credential is one that an admin made, and whose revocation was never acknowledged.
