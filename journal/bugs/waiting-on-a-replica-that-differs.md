# Members waited for good on a replica that differed

**Found by** models, by reading and in the simulator. A replica that differs gives nobody its state, and nothing made up for that.

## Only the wrong one could lead

With the sound member down and the third far behind, the wrong one was elected, and the third could never catch up. Likewise a seat could not move away from it.

**Fix.** A replica that has refused copies for 5 s treats its state as damaged. So it copies a sound peer's, or rebuilds it from the chain and its own log. It then gives copies, though it is still named, since only a majority can log otherwise.
Giving out the wrong state after a wait was rejected: that turns a stall into wrong answers. Mending at once would erase the evidence of every such fault before an operator saw it.

**Cost.** In that case status stops naming the member, whose memory may still be faulty. Without a store, or while it is down, the shard waits as before (`TestKnownBugAReplicaThatDiffersAndMustLeadWaitsForTheStore`). The entries that the third lacks are then on no disk in reach, and the wrong member's snapshot may be wrong too, so no safe source is left.

**Tests.** `TestAReplicaThatDiffersAndMustLeadIsRebuiltFromTheChain`, `TestAReplicaThatDiffersMendsItselfOnlyIfItIsAskedAgainAndAgain`. No test moves a seat away from such a member.

## A recovery asked the same donor for ever

After a failed copy the census asked again, and took the longest log. In a busy shard that was the latest reply, which was the failed donor's.

**Fix.** The first whole census already says how much log is enough, so any sound disk that has since reached that may be the donor. That ends if any member begins a new generation, and never applies to an override.
An override's preview also failed each time on one damaged donor. It now tries the others that have the same log. If only the damaged one has the best log, another would lose more. So a replica whose census waits now mends itself too, from a peer's earlier state or the store, under its own log. It could not before, since mending needed Raft to run.

**Tests.** `TestADonorThatRefusesIsPassedOverThoughItsLogIsTheLongest`, `TestAnOverrideTurnsToAnotherDonorWithTheSameLog`, `TestAnOverrideGoesOnFromTheLongestLogThoughItsCatalogIsDamaged`.

## A replay that chased the chain

The replay that judges copies listed the whole folder first. With three objects to a page, links arrived faster. It now stops at the link that it is to judge.
The seed that showed it has long since shifted, so this is the cause as it was recorded, and was not traced again. `TestAReplayEndsThoughLinksArriveFasterThanTheyAreListed`.

## A tie with no chain (open)

Two replicas differ, the third is down, and the store has lost the chain. Each has a state that its own snapshot may already hold, so swapping which one was damaged changes nothing that either can see.
Saving the leader's would make a wrong state the one that restores and deletes go by, half of the time. So the shard saves nothing until the third returns. `TestKnownBugNothingBreaksATieOfReplicasOnceTheChainIsGone`.
