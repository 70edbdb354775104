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

**No fix keeps the promise.** Take two writers that load one version and append one row each. If they mean plain appends, both must commit. If each first scanned the table, one must fail.
A scan reads only the store, so the catalog gets the same requests in both cases, and must give the same answers. These further ways were weighed by reading, and not built:

| Way | Why not |
| --- | --- |
| Hold an append to its parent only for engines that retry | Their retry puts the same rows on the new parent, with no new scan. So the row is still inserted twice, as on any Iceberg table. |
| Refuse only a stale append that shares a value with a newer row | The columns of the join are not in the request. Any guess refuses some sound appends, by chance. |

**Test.** `test_known_bug_two_upserts_that_match_no_row_insert_twice` is expected to fail.
