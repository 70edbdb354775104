# A seat that falls back on a census needs both other members (open)

**Found by** a model that read the journal. Another showed it in the replicas' simulated world.

**How it shows.** A seat's old holder is silent for 2 s in mid-move, and a third member dies before the new holder's census is over. The old holder comes back, but the shard waits for the third, or for an override. Nothing is lost.

**Cause.** A census begins by having the others refuse the seat's earlier generations, the old holder's among them. That cannot be taken back.

**Considered.** Letting the old holder hand over after all needs the others to accept a generation that they have sworn to refuse, which is what keeps a forgotten vote from counting twice.
Waiting longer for the old holder only moves the window. Neither was built.

**Test.** `TestAMajorityCommitsAfterAPausedHolderAndThenADeadMember`, an expected failure.
