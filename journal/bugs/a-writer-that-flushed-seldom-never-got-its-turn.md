# A writer that flushed seldom never got its turn

**Found by** a model. A backfill had put a table above its backlog limit. Three flushes of one run, 70 s apart, were all refused while 282 runs were merged.

**Cause.** A new writer starts in debt, so that a program which commits once cannot avoid the limit. The leader forgot a writer after a minute, and `AppendAll` does not wait. So each flush was a newcomer's.

**Fix.** The leader keeps a table's writers for as long as the table is behind. One that has been silent for a minute, or for twice its last pause, no longer takes a share, but keeps its turn.

**Test.** `TestAWriterThatFlushesSeldomAndNeverWaitsGetsItsShare`.

**Cost.** A table that is behind keeps up to 2,048 silent writers, of about 150 bytes each. With more, or after a change of leader, a silent writer is a newcomer again.
