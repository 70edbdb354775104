# An interrupted override could not be repeated

**Found by** a model, reading the code. The manual calls an override safe to repeat, but the repeat said that there was nothing to override, while the shards took no writes.

**Cause.** An override ends with a takeover. The repeat looked only for replicas that were still recovering.

**Fix.** On a member whose shards await that takeover, it runs the takeover.

**Test.** `TestAnOverrideThatWasCutShortIsFinishedByItsRepeat`.
