# A verdict was forgotten before its writer could hear it

**Found** by a model, in a record of clients' requests. After a cold start, an ingest under an earlier token was applied and its answer withheld until a link settled. That took longer than the verdict memory, so the writer, who never stopped asking, heard "too old to know".

**Cause.** The verdict memory counted from the apply.

**Fix.** From level 4 no verdict is forgotten while such an ingest is in doubt, or for one verdict memory afterwards. Verdicts pile up for that long. With the store quite down, [the first look](../the-first-look.md) now comes first, and stops the shard's clock.

**Test.** `TestAVerdictThatWasWithheldIsRememberedUntilItCouldBeHeard`.
