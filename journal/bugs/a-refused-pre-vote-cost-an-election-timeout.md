# A refused pre-vote cost a whole election timeout

**Found by** a model, when a change to the chores gave one seed of `TestJobsStartWithinASecondBesideOneStarvedMember` another run.

**How it showed.** A job started 1.1 s after it was due. One follower had raised its term just as the starved leader woke and sent entries to the other, so it could not win.
The other's pre-vote was refused for its old term, and it waited 350 ms to try again.

**Cause.** Every rise of the term restarted the election timer, also one that came with a refusal, which is no sign of a leader.

**Fix.** A refused pre-vote leaves the timer as it was, at 75 to 150 ms. Only timing changes. That seed then passed, as did the 1,499 around it.

**Cost.** None seen. Members that hear a leader still refuse the pre-vote.

**Test.** `TestAPreVoteThatIsRefusedForItsTermIsSoonRepeated`.
