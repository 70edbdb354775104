# A census counted the reply of a member that had since lost its disk

**Found** by a model, with three and with five replicas on real processes, behind proxies, while a hung member was removed. Both sides of a partition had a leader and acknowledged commits, and one side's were lost. Only one disk was lost, and the last release does the same.

**Cause.** A new holder of a seat heard from one member, which then lost its disk and recovered from others that had not heard of the census. Later replies completed the proof. So too few members refused the seat's old holder, which woke and made a majority with the rest. The new holder had learnt of that member's new generation, but kept its old reply. No random run ever met it.

**Fix.** Learning a later generation of a seat drops that seat's reply. Some member replies to both recoveries, so either this one learns of that, or that one of this.

**Test.** `TestACensusCountsNoReplyFromADiskThatWasLostSince`.

**Cost.** Such a member is asked again.
