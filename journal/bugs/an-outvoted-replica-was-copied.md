# A replica that was known to be wrong was copied to others (partly open)

**Found by** a model that flipped one bit in the heap of a real member. 5179be2 does the same.

**How it showed.** Status named a follower that lacked a commit. Another member lost its disk and recovered from that one. The two outvoted the sound member, and the runbook's steps then wiped the last copy of the commit.

**Cause.** Neither the choice of a donor nor the donor looked at the audit's verdict.

**Fix.** An outvoted replica refuses to give its state, and of donors with the same log a census takes the one that has failed least. After 10 s with no leader it gives it again, since an override may have nothing else.

**Cost.** If it leads only because the sound member is down, a third that needs a snapshot waits for that member.

**Tests.** `TestAReplicaThatDiffersFromAMajorityGivesNobodyItsStateWhileOthersCan`, `TestOfDonorsWithTheSameLogTheOneThatHasFailedLeastIsAsked`.

**Still open.** Before a verdict, or in a tie of two, a third can copy the damaged one and so vote for it: `TestKnownBugAMemberThatCopiedOneOfTwoThatDifferOutvotesTheOther`.
Refusing in a tie was weighed and not tried: the third could then never catch up, and nothing would end the tie. Denying a copy its vote would need each replica to store whom it copied.
