# A rival's own checkpoint hid the seal that it had beaten

**Found by** the simulator: seed 5 of `TestAShardGoesOnInOneStoreThoughItsSealIsBeaten`, once unrelated changes had shifted its timing. The fifth release has the fault too.

**Problem.** A cluster that moves to another store ends the old store's chain with a *seal*. An image of that cluster may write its first link just afterwards, and so beat the seal. It must then find the seal below its link, and stop, since an operator may have followed the seal already.
It looked for the seal in the listing that settles its first link. But that listing starts at the shard's newest checkpoint. If the first link had a checkpoint of its own, the listing started above the seal, and both clusters went on, each in its own store.

**Fix.** If that listing starts above the shard's last settled link, the shard lists again from there.

**Cost.** One more listing, in a turn that begins with a checkpoint.

**Test.** `TestARivalThatBeatsASealWithACheckpointStopsToo`, which failed without the fix.
