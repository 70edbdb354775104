# A deletion waited for a file with older annotations of times

**Found by** a model that tested the unchanged programs, after [an earlier fix](a-merge-gave-older-times-a-zone.md). No release had it.

**How it showed.** A newest-wins table imported a file whose times had only `TIMESTAMP_MILLIS`, and took an append. A deletion then never ended, and its row stayed readable. The sixth release removed the row.

**Cause.** That fix stopped such a file from merging with one that has a logical type, and in a newest-wins table a deletion merges all of a cell's runs.

**Fix.** The refusal no longer applies to such a deletion, for times and half floats. Plain merges still leave the file alone, and inputs that all have the older annotation still keep it.

**Cost.** This undoes the earlier fix for that one case. The rows that stay get the table's annotation, as they did in the sixth release, so DuckDB and polars see a zone in the files where they saw none. The stored numbers and the instants are the same.
One file cannot have both annotations, and the only other way to finish the deletion, replacing the cell, has the same effect. Keeping both promises needs a deletion that can commit a run for each of its inputs, which the catalog has no rule for.

**Tests.** `TestADeletionDoesNotWaitForAFileWithOlderTimes`, and `TestKnownBugADeletionGivesOlderTimesAZone` for the cost.
