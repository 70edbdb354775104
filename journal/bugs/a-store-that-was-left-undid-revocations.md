# A store that the cluster had left undid revocations (partly open)

**Found by** a model that tested real secured clusters.

**How it showed.** A revoked credential worked again after an override from a disk that had missed a move, and after a restore that was given the old store's address.

**Cause.** The move tried its note in the old store once, for 2 s. A restore never read that note.

**Fix.** Shard 0's leader tries the note every 10 s until it is there. `tamp init --restore` refuses a store that has one, unless a later move or backup shows that the cluster came back, or `--allow-missing` is given.

**Cost.** An old store that never returns is asked for a listing every 10 s. A move by `--allow-missing` to another name of the same store makes a restore need that flag, until the next backup.

**Still open.** If the old store returns only after the disks are lost, nothing that can be read knows of the move, so no fix is possible. The same holds for a move before `tamp upgrade finish`, whose settings do not name the old store, and for a store before the last that was left. The API's `Init` does not read the note.

**Test.** `TestAStoreThatWasDownAtAMoveGetsItsNoteLater`, `TestARestoreIsRefusedAStoreThatItsClusterHasLeft`, `TestKnownBugAnOverrideGoesBackToAStoreThatReturnsAfterTheLoss`.

**Narrowed by [the chain](../taking-over.md).** A move now seals the old store, or is refused unless the operator says that it is gone. Only such a store, before it has come back to a running cluster, can still pass for the present one. No design can tell, so the guarantees say so.
