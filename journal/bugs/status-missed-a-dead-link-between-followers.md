# Status missed a dead link between followers

**Found** by a model, on real processes with a proxy on each link. 5179be2 does the same.

**How it showed.** One member led every shard, and the link between the other two was cut. Asked at the leader, `tamp status` had no warning, and `ok-to-stop` let the leader go. The other two could then elect nobody.

**Cause.** The overview knew only the links of the node that was asked, and those of each leader.

**Fix.** A member's status names the peers to which it has had no connection for a second. The overview warns of those that are up. It allows a stop only if a majority of sound members that all reach each other stays.

**Cost.** One new field in `NodeStatus`. A link that falls silent shows after about 2.5 s. A link between two members of the second release does not show.

**Test.** `TestAStopIsRefusedIfTheMembersThatStayCannotReachEachOther`, `TestAMembersStatusNamesThePeersThatItCannotReach`, and the guard `TestNobodyIsSaidToBeCutOffFromAMemberThatIsDown`.
