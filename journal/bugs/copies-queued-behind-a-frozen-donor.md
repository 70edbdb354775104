# Copies queued behind a frozen donor

**Found** by a model, on real processes. A member with a small disk was catching up when one donor froze. Shards committed nothing for 16 s, where it had been 6 s before [copies took turns](catching-up-filled-the-disk.md).

**Cause.** Each copy from that donor held a turn for the 5 s that it took to fail.

**Fix.** A copy that waits gives up when another from its donor fails. The replica then takes the next offer, from whoever leads by then.

**Test.** `TestCopiesDoNotQueueBehindEachOfAFrozenDonors`.
