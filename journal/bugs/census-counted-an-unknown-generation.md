# A census counted a generation that nobody else knew

**Found** by a model that read [the fix for a lost disk's reply](census-counted-a-lost-disks-reply.md), and then wrote the case in the replica's simulated world. It was not run on real processes.

**How it showed.** A member of five rebooted, and reached only a seat's new holder, whose census it answered. It then lost its disk, and recovered from the other three. The census ended with that reply and two more,
so the seat's old holder could still have made a majority.

**Cause.** A reply lapses when a later generation of its sender is learnt. But the three had never heard of the generation that replied, so the next one had the same number, and its random nonce could rank lower.

**Fix.** A reply says whether its sender is recovering. If so, it counts only once every other reply knows that generation. Any later recovery hears from one of those members, and so outranks it. An override counts every reply, as before.

**Rejected.** The same rule for running members: one follower may never hear of another's generation, so a census could wait for ever.

**Cost.** Members that recover together may need one more round of hellos, 100 ms. It also [stopped four members of five](stale-reply-stops-four-of-five.md) until that was mended. An earlier release's replies do not say, so the gap stays until all members are upgraded.

**Test.** `TestACensusDoesNotCountAGenerationThatNobodyElseKnows`.
