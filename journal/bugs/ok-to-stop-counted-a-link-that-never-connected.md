# `ok-to-stop` counted a link that had never connected

**Found by** a model that followed the runbook's rolling restart on real processes.

**How it showed.** A follower came back unable to reach the other. `ok-to-stop --wait` allowed the leader's stop at once, and the shard then had no leader.

**Cause.** A link counted as dead only a second after it had failed, so that a restart causes no warning.

**Fix.** A node also reports the links that are not connected at this moment, and the decision goes by those. Warnings still wait for the second.

**Test.** `TestALinkThatHasYetToConnectHoldsUpAStopButIsNoWarning`, `TestAMembersStatusNamesThePeersThatItCannotReach`.
