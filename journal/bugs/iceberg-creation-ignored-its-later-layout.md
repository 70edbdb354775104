# A creation's later partitions and order were acknowledged and ignored

**Found** by a model, with pyiceberg's `create_table_transaction` and then `update_spec`.

**Cause.** A staged table is made at once, and its commit repeats its layout. The catalog passed over those updates unread.

**Fix.** It compares each with the table's, and refuses the commit if one differs.

**Cost.** Such a creation fails, though Iceberg allows it.

**Test.** `test_a_creation_keeps_the_layout_that_it_began_with`.
