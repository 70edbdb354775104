# A shard of one replica was stuck after a move, though no disk was lost

**Found by** a model, with the simulator: seed 19009265 of 5179be2.

**How it showed.** The old holder had stopped for a handover when the new one lost power. The seat went back, and both then waited for an override.

**Cause.** A holder that was owed its seat again forgot its grant, and became an arriving replica. Each side then found that the other could not hand over, and fell back on a census, which a group of one cannot win.

**Fix.** In a group of one, a grant is used whatever the placement says by then, and the seat moves on by another handover. The granter keeps its grant while the other still has that request, and a third member waits for them both.
No new rule of safety was needed: a grant is still used once, by a disk that is trusted.

A lone replica that finds no handover no longer begins a census either. It shows as recovering, and goes on asking until an operator overrides.

**Failed attempt.** Without that last part, 5 of 3,000 random runs were still stuck: replies from different moments made it seem that nobody had the seat.

**Rejected.** Letting the new holder renounce the grant. That needs a promise on its disk, and a second request on the granter's.

**No fix is possible** for a holder that loses its disk in mid-move: it may have acknowledged changes, so the shard needs an override. That breaks no promise, since its only disk is lost. The old holder's status and [the replicas' guide](../../internal/core/replica/README.md#moving-a-seat) say so.

**Tests.** `TestALoneSeatMovesOnThoughItsNewHolderLostPowerBeforeTakingIt`, `TestALoneSeatDoesNotGoBackFromAHolderThatLostItsDisk` and `TestNothingIsLostOrStuckWhileALoneSeatIsRedirected`.
