# A member that missed a recovery counted the seat's old holder

**Found** by a model, with five replicas on real processes, behind proxies. A member was removed or replaced while one link was down, and its old machine returned during a partition. Both sides had a leader and acknowledged commits, and one side's were lost. No disk was lost. The last release has the same code.

**Cause.** A barrier ends a recovery with replies from three of the four others. The fourth never heard of the new generation, since a message named only those of its two ends. It could then be elected by the old holder and by a member that refuses the old holder.
The random tests had no holder that ran on unheard through a whole recovery and then met a partition.

**Fix.** Each message names all the generations that its sender knows. They are stored in the same write as its entries, so whoever holds the barrier refuses the old holder, and every later leader holds it.
A snapshot is frozen after its offer, so an offer now ends when its donor learns of a generation.

**Test.** `TestAMemberThatMissedARecoveryDoesNotCountTheOldHolder`, `TestAnOfferEndsWhenItsDonorHearsOfARecovery`, and the random `TestNothingAppliedIsLostWhileRunningHoldersAreReplaced`, of which 5 seeds in 400 failed before and none in 4,000 after.

**Cost.** About 20 bytes for each seat in each message. It let [a replaced machine unseat its successor](a-replaced-machine-kept-its-successor-recovering.md) until that was mended. Earlier releases neither send nor read the generations, so the gap stays until all members are upgraded.

**Wrong guess.** The first scenario passed without the fix: the old holder could hear a member that knew, and so stopped.
