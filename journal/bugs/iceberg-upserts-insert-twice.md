# Two upserts that match no row insert twice (open)

**Found** by a model, from reading the code, and then shown with pyiceberg 0.11.

**Cause.** The catalog accepts `assert-ref-snapshot-id` unchecked, so that appends never conflict. An upsert that matches nothing sends the very request of an append: the same requirements, updates and summary.

**Why it is open.** Such an upsert is a scan of the branch `main`, and then an append. The catalog sees only the append, so a fix must refuse one of the two in sound use too. Both were built, tried with pyiceberg, and undone.

| Fix | Two upserts of one row | Appends by four writers | Appends beside a steady writer | A read that names `main` |
| --- | --- | --- | --- | --- |
| Hold pyiceberg's appends to their parent | One conflicts | 13 of 40 | 0 of 20 | Works |
| Give it a `main` whose manifest is missing | Both fail | 40 of 40 | 20 of 20 | Fails |

The first breaks the promise that appends never conflict, and pyiceberg does not retry. The trial counted merges as changes too, but a steady writer's commits would conflict anyway.
The second breaks Iceberg's rule that `main` is the current snapshot, fails a lone writer's upserts, and does nothing for a program's own "insert unless present". A setting for each table would leave the default as it is.

**Test.** `test_known_bug_two_upserts_that_match_no_row_insert_twice` is expected to fail.
