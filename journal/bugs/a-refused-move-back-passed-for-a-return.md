# A refused move back passed for a return

**Found** by a model, testing real programs.

**How it showed.** A move back was refused. A later restore from that store went ahead, and a revoked admin worked again.

**Cause.** To tell two addresses of one store, the move first wrote `moved-` there. A restore takes that note for an arrival.

**Fix.** The comparison has its own note, `probe-`. A checked move writes `moved-` after its refusals for a copy, and one with `--allow-missing` never does.

**Cost.** After a rehearsal's or an override's return with `--allow-missing`, a restore needs that flag until the next backup, as for any other cluster.

**Still open.** `moved-` must be there before the move is decided, so a checked move that fails after writing it, as in its last look, leaves it. Removing it could take it from a retry that succeeds, whose move would then give up backups.

**Tests.** `TestARehearsedOverrideIsNotAllowedBackAfterACheckedMove`, `TestACopysRefusedMovesDoNotPassForArrivals`, and the expected failure `TestKnownBugAMoveBackThatFailsInItsLastLookPassesForAReturn`.

**Ended by [the chain](../taking-over.md).** The notes and flags above are gone, and `internal/proof/disaster` has the case as a test of the right outcome.
