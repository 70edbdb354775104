# An engine's changes were acknowledged and dropped

**Found** by a model, with pyiceberg and over plain HTTP. A column's comment, identifier fields, a new table's properties and a request for format 3 all got 200, and were gone at the next load.

**Cause.** The catalog did not parse those parts of a request, so it saw no change. Reading the rest of the protocol showed more: a namespace's properties, a partition field's name, the order of nulls, a branch's retention, statistics files, and a schema that is added but not made current.

**Fix.** A new table keeps its properties, which include its comment, and its order of nulls. Engines send some of those by default, so a refusal would have stopped ordinary statements. All the others are refused.

**Not chosen.** Keeping columns' comments and identifier fields. Native writers can loosen or drop a column, so both would need rules in the schema that every writer shares.

**Cost.** A creation with a column's comment now fails. Trino's statistics after an insert are refused, which it logs and ignores.

**Tests.** `test_what_would_not_be_kept_is_refused`, `test_a_new_table_keeps_its_comment_and_order`, `TestAnUpdateThatWouldNotBeKeptIsRefused`.
