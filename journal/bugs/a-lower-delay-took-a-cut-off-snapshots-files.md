# A lower delete delay took the files of a cut-off snapshot

**Found by** a model that tried to break [an earlier fix](files-went-before-safe-until.md) on real processes.

**How it showed.** A Go reader was cut off, and the delay was lowered from 10 minutes to 1 s. Its files went within seconds, while its context stayed live.

**Cause.** A pin's holder is told the delay too, but only followers left a record of that.

**Fix**, from level 2. A change of the delay waits for the open pins, and for those that ended without a release.

**Rejected.** Treating every pin as a follower: one `tamp scan`, however long ago, would then hold up a lowering for the whole old delay.

**Cost.** A change of the delay looks at every open lease.

**Test.** `TestALowerDeleteDelayWaitsForEveryReaderThatWasToldTheOldOne`.
