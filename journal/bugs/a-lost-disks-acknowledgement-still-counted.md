# A lost disk's acknowledgement still counted

**Found** by a model, with three replicas on real processes, behind proxies. One disk was lost, the leader's stalled, and its process was killed. An acknowledged commit was gone. The last release does the same, and so did five replicas.

**Cause.** A follower stored an entry and lost its disk. Its census heard from the third member, which lacked the entry. That one then stored it, and the leader committed with two acknowledgements that never held at one time.
The proof relied on the leader's own reply to bring the entry, but the leader had not synced it. Votes could go the same way. The random tests never had all of that within one entry's flight.

**Fix.** Messages in groups of three name all generations too, so the third member's acknowledgement tells the leader of the recovery. A leader that has counted the seat for an entry which is not yet committed resigns. A candidate that has counted its vote starts again.

**Test.** `TestAnAcknowledgementFromALostDiskStopsCounting`, `TestAVoteFromALostDiskStopsCounting`, and the random `TestNothingAppliedIsLostToAMajorityThatNeverExisted`, which failed within 100 seeds before and in none of 3,000 after.
The candidate's rule hid the weakness that `TestFaultsExposeARecoveryThatKeepsItsOwnTermAndVote` must find, so that variant now switches it off too. A second reader showed that no test then needed a recovery's spent vote, and `TestARecoveredMemberDoesNotVoteInTheTermThatItFound` now does.

**Cost.** An election, if a member begins to recover while an entry that it stored is uncommitted.

**Still open in a rolling upgrade.** A leader of the last release counts the lost disk whatever the others do, so no fix is possible there. Such a follower names no generations: `TestALostDisksAcknowledgementStopsCountingBesideAnEarlierRelease`.
A new leader could wait for its own sync before it counts that one, but its stalled disk would then stop all commits, and it hands over only when it falls behind them.

**Rejected.** A second round of fresh replies after all have answered, which would wait for a member that has died since. Ignoring a reply that names an unknown generation, which misses an old acknowledgement that comes later.
