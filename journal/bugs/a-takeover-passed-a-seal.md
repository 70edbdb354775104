# A takeover passed a seal that came after its plan

**Found by** a model, in the simulator: `TestDisasters` 402055911 at cf1c4402.

**Problem.** A takeover with `--moved-to` read its target, which was empty. The other cluster then moved there, sealed it and moved back. The takeover read the old store afresh, and adopted that state, which had the seal in its past.
So it wrote over the seal, and left no note in the store that the other cluster was using. Both stores then went on.

**Options.** Checking only for a seal in the target would miss any other link that came meanwhile. Reading the target before the old store cannot work, whatever is checked, since the move may fall between the two.

**Fix.** Whenever a takeover chooses the old store's state, it lists the target again. If that has a new link, the takeover makes a new plan, and so meets the seal.
A link that comes later still is not in the adopted state's past, so the shard finds it as it would any rival's.

**Cost.** One listing for each shard, in a takeover that ends a move.

**Test.** `TestATakeoverDoesNotPassASealThatCameAfterItsPlan`.
