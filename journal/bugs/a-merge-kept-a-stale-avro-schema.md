# A merge kept an Avro schema that lacked a column

**Found by** a model that tested the unchanged programs.

**How it showed.** Once a table had a column that its Avro-written files lacked, parquet-avro could not read their merge.

**Cause.** A merge keeps the footer entries that all its inputs share. `parquet.avro.schema` is one, and that reader trusts it.

**Fix.** An entry that holds another library's schema is kept only while the output has the inputs' columns and types. An import's copy that gains columns drops it too.

**Cost.** None.

**Test.** `test_a_merge_keeps_another_librarys_schema_only_while_it_is_true`.
