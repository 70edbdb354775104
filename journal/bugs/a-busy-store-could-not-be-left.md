# A busy store could not be left

**Found by** a model, running `chaos --ageing --move-store` on a loaded machine. For a minute each move was refused, with the advice to add `--old-store-gone`, though the store was taking links.

**Cause.** A move first read every shard's head in the old store at once, and gave that 5 s.

**Fix.** If the reading is merely slow, the link that the move asks for next decides.

**Cost.** A store that hangs is reported after 25 s, and not 5.

That run still failed on the loaded machine, now because no try ended in time. With 3 shards in place of 24, its moves ended.

**Test.** `TestAStoreThatIsSlowToListIsNotTakenForGone`.

## Traced

That run was repeated on four cores, which took 85 s for its 30 s of load, with a line at each step of the move.

- A try that met an election was refused, again with the advice to add `--old-store-gone`. It now fails as any call with no leader does, and the client repeats it (`TestAMoveThatMeetsAnElectionDoesNotAdviseGivingUpTheStore`).
- The checks before the files took 9 to 15 s, and the first look for the files had not ended after 20 s. It needs three such looks.
- Each try lasts only as long as its client's call. The client leaves a node that seems silent, and the next starts from nothing.

Listing a folder for as few as two files, in place of five, was tried and did not help. The tries that failed changed nothing.

A second trace lost 6 s to five short tries. The sixth spent 12 s on the stores, 29 s on shard 0's files alone, 5 s on the other shards', and 4 s on all those files again. Nearly all of that was waiting for listings, one after another.

## Fixed

- The client names its call. Each node keeps, for that name, the checks that passed and each object that it saw in the new store. So no node does the same work twice, and the look behind the fence asks only for new files.
- The first look covers all shards at once, beside the checks of the stores. Only the last needs the register first.
- A try that the client had left could lower the next one's fence, which was then refused. A move now raises up to three.

Progress in the log was weighed. It needs a new entry, and could hold only whole shards, while one shard's look was the longest step.
Keeping progress by the store's address was rejected: an operator may empty the copy between two calls.

**Cost.** Up to 40 MB on a node, for ten minutes. Writes may wait behind three fences. A client of an earlier release names no call, so each of its tries starts from nothing.

**Tests.** `TestAMoveEndsThoughNoTryLastsForAWholeLook`, `TestAMoveRaisesAnotherFenceIfAnEarlierTryLowersItsOwn` and `TestAMoveTrustsNothingThatAnEarlierCallSaw`.
