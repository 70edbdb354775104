# A seat that fell back on a census needed both other members

**Found by** a model that read the journal. Another showed it in the replicas' simulated world.

**How it showed.** A seat's old holder was silent for 2 s in mid-move, and a third member died before the new holder's census was over. The old holder came back, but the shard waited for the third, or for an override. Nothing was lost.

**Cause.** A census begins by having the others refuse the seat's earlier generations, the old holder's among them. That cannot be taken back.

**Fix.** It need not be. The old holder passes its state on, to run as the census's generation. That is safe if no generation has run in between, so each member that answers a census names the generation that it knew just before.
If those that name the old holder's make a majority with the seat, no other census can have ended. The old holder still grants only one request. `internal/core/replica/latehandover.go` has the argument, which is a model's and not machine-checked.

**Rejected.** Waiting longer for the old holder only moves the window. Counting its log as one more reply to the census could give the seat another log than the one that a leader believes it to hold.

**Restarts.** At first the evidence was only in memory, so a restart of either holder left the shard waiting. Storing it is not enough: a disk that says "in a census" may be a rollback from after that generation ran.
So such a census keeps a sync marker, by storing its tenure as arriving. With the marker, the next boot tells the others that the last generation never ran. The old holder stores that it gave its state to nobody, under its marker too.
After a reboot of either, the shard still waits, as for any reboot beside a dead member. `TestAMajorityCommitsThoughTheHoldersRestartDuringALateHandover`.

**Cost.** A few fields in peers' messages and on the disk.

**Tests.** `TestAMajorityCommitsAfterAPausedHolderAndThenADeadMember`. `TestAHolderThatMissedAGenerationCannotHandOver` and `TestNothingAppliedIsLostInLateHandovers` guard its safety.
The latter passed 4,000 seeds, but is weak: with the majority's word left out, only 2 of them lost an entry.
