# Faults of takeovers in another store

**Found by** the simulator.

## A seal that could not be read counted as absent

Seed 13000725 of `TestDisasters`, at a2e25dbd. A cluster had sealed its store, and had yet to arrive in the new one. An older image was taken over there with `--moved-to`.
Its requests were failing at random, and it missed the seal. So it went on from its own log, and lost the commits and a revocation that the seal had.

Now it refuses, unless the new store has the seal or a later state, or the operator adds `--old-store-gone` or `--give-up-commits`.
So a rehearsal in a copy of the bucket needs the latter if it cannot read the real store. The test is `TestAnImageFollowsNoMoveWhileItCannotReadTheSeal`.

## A migrating shard sealed the real store

Seed 70666 of `TestDisastersDuringTheMigration`, at b9ef6412. A takeover in a copy of the bucket passed over a shard that was still migrating.
That shard then heard of the new store, and took writes there. At the end of its migration it sealed the first store, as if for a move, with a state whose files that store lacked.

Now the takeover takes such a shard too, and one that it could not reach waits for another. The test is `TestAMigratingShardThatHearsOfAnotherStoreWaitsForItsTakeover`.

## A takeover that adopted left no note

Seed 14007064 of `TestDisasters`, at 0c4c8dd9. A shard that left an unsealed store owed it a note only if it kept its own log.
If it adopted the head of a copy of the bucket, a later restore went on in the old store with no word. Now both leave one: `TestATakeoverThatAdoptsTheHeadOfACopyMarksTheOldStoreAsLeft`.
