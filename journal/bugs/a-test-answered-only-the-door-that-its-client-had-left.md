# A test answered only the door that its client had left

**Found by** a model, in a run of the race detector on a loaded machine.

**How it showed.** `TestWithAShardDownAClientLeavesOnlyADoorThatReachesFewer` never ended.

**Cause.** The client may move while a commit is on its way, and then rightly sends it again. The test answered only the first copy.

**Fix.** It answers every copy. What it demands is unchanged.

**Test.** Under load the old one hung six times in 188 runs, and the new one passed 720 of 720.
