# A seat that fell back on a census needed both other members

**Found by** a model that read the journal. Another showed it in the replicas' simulated world.

**How it showed.** A seat's old holder was silent for 2 s in mid-move, and a third member died before the new holder's census was over. The old holder came back, but the shard waited for the third, or for an override. Nothing was lost.

**Cause.** A census begins by having the others refuse the seat's earlier generations, the old holder's among them. That cannot be taken back.

**Fix.** It need not be. The old holder passes its state on, to run as the census's generation. That is safe if no generation has run in between, so each member that answers a census names the generation that it knew just before.
If those that name the old holder's make a majority with the seat, no other census can have ended. The old holder still grants only one request. `internal/core/replica/latehandover.go` has the argument, which is a model's and not machine-checked.

**Rejected.** Waiting longer for the old holder only moves the window. Counting its log as one more reply to the census could give the seat another log than the one that a leader believes it to hold.

**Limits.** The evidence is kept in memory, so no stored format changes. If the new holder restarts during its census, or the old one after it has stopped, the shard waits for the third member as before. So it does with an earlier release in either part.
That is still open: `TestAMajorityCommitsThoughANewHolderRestartsInItsCensus` is the expected failure. A fix would have to store the evidence, and was not tried.

**Why waiting is safe.** After the restart, nothing shows that the old holder's state is the seat's latest. A generation in between may have acknowledged an entry with the third member, which alone would now have it.
To go on from the old holder's log could lose that entry. Waiting acknowledges and discards nothing, and the test shows that the shard commits again once the third member is back. Only an override, which says that it may lose data, goes on without it.
This shows that waiting is right for what is stored today, not that no fix is possible.

**Cost.** Three fields in peers' messages.

**Tests.** `TestAMajorityCommitsAfterAPausedHolderAndThenADeadMember`. `TestAHolderThatMissedAGenerationCannotHandOver` and `TestNothingAppliedIsLostInLateHandovers` guard its safety.
The latter passed 4,000 seeds, but is weak: with the majority's word left out, only 2 of them lost an entry.
