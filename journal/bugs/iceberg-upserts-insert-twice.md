# Two upserts that matched no row inserted twice

**Found** by a model, from reading the code, and then shown with pyiceberg 0.11.

**Cause.** The catalog accepted `assert-ref-snapshot-id` unchecked, so that appends never conflicted. An upsert that matches nothing sends the very request of an append: the same requirements, updates and summary.

**What failed first.** Two fixes were built for the fifth release, tried with pyiceberg, and undone.

| Fix | Two upserts of one row | Appends by four writers | Appends beside a steady writer | A read that names `main` |
| --- | --- | --- | --- | --- |
| Hold pyiceberg's appends to their parent | One conflicts | 13 of 40 | 0 of 20 | Works |
| Give it a `main` whose manifest is missing | Both fail | 40 of 40 | 20 of 20 | Fails |

The first counted merges and native appends as changes. The second broke Iceberg's rule that `main` is the current snapshot.
No fix can keep the promise that appends never conflict, since a scan reads only the store, and the catalog gets the same requests from an upsert as from an append.

**Fix.** That promise is now a table's choice. By default the catalog [checks every requirement](../iceberg-requirements.md), and ignores merges and native appends.

**What the first fix missed.** A blind append is a plain ingest. So an upsert that loaded the table before it, and committed after appends had become strict, still inserted the key again.
Now the change to strict appends, by `tamp table alter` or `tamp upgrade defaults`, makes every load of an earlier version stale (`TestALoadFromBeforeAppendsBecameStrictIsStale`).
To send blind appends as guarded ingests would not have covered those from before level 5.
A blind append that was under way could still commit after the change. So the change now ends the table's ingests, and an append that read the table before it is a conflict (`TestNoBlindAppendCommitsOnceAppendsAreStrict`). Native writers hear *late* once.

**Cost.** pyiceberg's concurrent appends conflict, and it does not retry. An engine that does retry puts the same rows on the new parent with no new scan, as on any Iceberg table.

**Tests.** `test_one_of_many_upserts_inserts_a_key`, `test_one_of_many_writers_adds_a_column`, `TestEveryKindOfRequirementIsChecked`, `TestMainChangesOnlyByGuardedCommitsAndRemovals`.
