# A write in flight escaped the check of publishing

**Found** by a model, in a test of the real programs.

**How it showed.** A put to a tied table outlasted a widening and the publishing. Trino read its `uint32` of 3000000000 as -1294967296.

**Cause.** Publishing ended ingests only if it changed the capability that the table needs, and a tied table needs the same.

**Fix.** From level 4 publishing ends every open ingest, and makes every unspent token of an earlier revision late.

**Cost.** Those writers begin again.

**Test.** `TestPublishingEndsEveryIngestThatIsUnderWay`.
