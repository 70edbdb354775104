# Two upserts that match no row insert twice (open)

**Found** by a model, from reading the code, and then shown with pyiceberg 0.11.

**Cause.** The catalog accepts `assert-ref-snapshot-id` unchecked, so that appends never conflict. An upsert that matches nothing sends the very request of an append: the same requirements, updates and summary.

**Why it is open.** No rule can refuse one and take the other. To honour the requirement, even counting only ingests as changes, would fail every append that overlaps another write.
pyiceberg does not retry, so on a table with steady writers it could not append at all. A setting for each table would leave the default as it is.

**Test.** `test_known_bug_two_upserts_that_match_no_row_insert_twice` is expected to fail.
