# Range deletions that no property counts were passed over

**Found** by a model, by reading, and then shown in a unit test. A merge would have brought the deleted rows back.

**Cause.** They were looked for only in the properties.

**Fix.** Their block in the metaindex refuses the file too.

**Test.** `TestRangeDeletionsThatNoPropertyCountsAreRefused`.
