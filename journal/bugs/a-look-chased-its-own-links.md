# A look chased its own links

**Found by** a model, in a fresh seed of the simulator: 202002787 of `TestDamagedSegments`.

**How it showed.** Condemned garbage was never deleted, though no fault was left.

**Cause.** The look before a delete listed again whenever its own turn had written a link meanwhile. With listings slower than links that never ended, and each began at the same checkpoint, so they grew.

**Fix.** The first listing is judged again, with its last link as the turn's own. A second was judged in just that way, so it showed no more.

**Cost.** None.

**Test.** `TestALookEndsThoughTheTurnWritesALinkDuringEveryListing`.

Other seeds of `TestSeeds` were the simulator's faults. In 202001104 and 202002503 its operator did not repeat a call that was throttled for the first look after a cold start. In 202000397, 202000985 and 202003069 it killed a shard's only replica for 9 s, and never recorded that outage, since no fault followed.
Seed 202001477 still ran out of its minute with 5,000 files of garbage. Deleting went on throughout, at about 30 files a second, and mostly waited for the simulated workers' checks. The limit was left as it is, and [the cause was found later](a-backlog-of-garbage-queued-the-same-heirs.md).
