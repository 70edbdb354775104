# An entry that cannot be applied would stop every replica

**Found by** a model that read the code for panics. It showed none, and neither did this search.

**What was tried.** A seeded test logs commands with no regard for sense: stale and crossed results, unsound rounds, narrowings, mends, removals, imports and drops, while the level rises.
A follower replays them through restarts. Nothing panicked, and the replicas stayed equal. Three hundred such logs of level 1 also gave the previous release's snapshots and digests, byte for byte, after every entry.

**Why the panics stay.** They are for an entry or a level that only a later release writes, and for damage that passed a checksum. Skipping such an entry would fork the replicas.

**Test.** `TestAnyLogAppliesAlikeOnALeaderAndOnAFollowerThatRestarts`.
