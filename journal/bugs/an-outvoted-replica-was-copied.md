# A replica that was known to be wrong was copied to others (partly open)

**Found by** a model that flipped one bit in the heap of a real member. 5179be2 does the same.

**How it showed.** Status named a follower that lacked a commit. Another member lost its disk and recovered from that one. The two outvoted the sound member, and the runbook's steps then wiped the last copy of the commit.

**Cause.** Neither the choice of a donor nor the donor looked at the audit's verdict.

**Fix.** An outvoted replica refuses to give its state, and of donors with the same log a census takes the one that has failed least. After 10 s with no leader it gives it again, since the shard may have nothing else.

**Bugs of the fix.** Models that tried it found three hangs.

- If it is elected while the third is far behind, nobody can catch up and the shard stops, even after an override: `TestKnownBugAReplicaThatDiffersAndLeadsLetsNobodyCatchUp`.
  A first attempt let it donate after leading for 10 s. Its test passed, but real members still hung, since a leader that cannot commit never counts as one there. That was undone.
  A second, in a patched build, ended the hang and lost the acknowledged commit in both runs, once with the sound disk intact. So the shard waits.
- In a busy shard the named member's reply can always be the latest, so a recovery keeps asking it. Two of seven had not ended after a minute: `TestKnownBugADonorThatRefusesIsAskedAgainWhileItsLogIsTheLongest`.
- Its seat cannot move while it runs, since the new holder copies only from it. That has no test.

The fix was kept, since the bug before it lost a commit.

**Tests.** `TestAReplicaThatDiffersFromAMajorityGivesNobodyItsStateWhileOthersCan`, `TestOfDonorsWithTheSameLogTheOneThatHasFailedLeastIsAsked`.

**Still open.** Before a verdict, in a tie of two, or after those 10 s, a third can copy the damaged one and so vote for it: `TestKnownBugAMemberThatCopiedOneOfTwoThatDifferOutvotesTheOther`.
Refusing in a tie was weighed and not tried: the third could then never catch up, and nothing would end the tie. Denying a copy its vote would need each replica to store whom it copied.
