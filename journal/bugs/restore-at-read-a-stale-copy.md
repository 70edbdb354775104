# A restore to a time went back too far, if it also ended a move

**Found by** the simulator, in one of about 15,000 fresh seeds of `TestDisasters`.

**How it shows.** A move seals the old store, and every disk is lost before it arrives. The new store has the files, and an early copy of the chain.
`tamp init --restore latest --at TIME --moved-to URL` then succeeds with the tables as they were when that copy was made. The rows between become garbage, once the restore's backup is gone.

**Cause.** The head came from the old store's seal, but the past was read in the new store. A time after a chain's head gives the head's state, as it must for an idle shard.

**Fix.** The past is read in the store that gave the head. And whoever reads a time names the last link that it knows of, so a store that ends earlier is refused. That also covers a listing in a shard that has yet to hear of a move.

**Wrong guess.** A listing in a shard that is sealing seemed open to the same fault. It is not: its wait for a link starts again in the new store.

**Tests.** `TestARestoreThatEndsAMoveGoesBackByTheSealedStoresHistory`, `TestATimeThatTheChainCannotGiveIsRefused`.
