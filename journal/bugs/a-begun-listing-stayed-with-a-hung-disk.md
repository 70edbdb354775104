# A listing that had begun stayed with a hung disk

**Found** by a model, in a test of the real programs.

**How it showed.** One piece of a follower's catalog could not be read. `tamp files` waited there until its timeout, though that node called itself unfit.

**Cause.** The Go client left an unfit node only before the first response.

**Fix.** It also leaves one whose responses have stopped for a second.

**Cost.** A slow reader may leave an unfit node that would have gone on.

**Test.** `TestAListingThatHasBegunLeavesANodeWhoseDiskHangs`.
