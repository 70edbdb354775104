# An override from a disk that missed a move went back to the old store

**Found** by a model, on real processes.

**How it showed.** The override was compared with the old store and accepted, although the new one had a later backup. A revoked credential worked again, and an export was forgotten.

**Cause.** A move left the old store looking right.

**Fix.** A move leaves a note in the old store, if that answers within 2 s. An override from before it is refused. If it is forced, the shards take no write and resume no credential until they are given the new address.

**Rejected.** Following an address in the note: whoever can write to the store could then send the coordinators, and their signed requests, anywhere.

**Tests.** `TestAnOverrideIsRefusedIfTheClusterHasGoneOnElsewhere`, `TestAnOverrideFromBeforeAMoveWaitsForTheNewStore`.
