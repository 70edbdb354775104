# A tombstone with no room to sink was rewritten without end

**Found by** a model that tried to break [the sinking of tombstones](deleted-rows-beyond-a-purges-reach.md) on real processes.

**How it showed.** Above a quarantined run and a run with no room, one delete brought about 65 commits a second, with no writer.

**Cause.** The leader's record of a sinking belongs to its cell. While the purge held the runs, an idle slot's look at the quiet cell found nothing to wait for, and the cell was forgotten with that record.

**Fix.** A cell keeps a timer, and so is remembered, until its sinkings may be repeated.

**Cost.** One more look at such a cell, a period later.

**Test.** `TestATombstoneWithNoRoomSinksOnceInAPeriodBesideAnIdleSlot`.
