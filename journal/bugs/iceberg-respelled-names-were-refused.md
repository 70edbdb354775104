# Engines could not append to a column named like `user-id`

**Found** by a model, with Trino. The manual gave that limit only for pyiceberg.

**Cause.** Both write such a name as Avro allows, `user_x2Did`, and rely on its field id. Tamp's writer goes by names.

**Fix.** The catalog puts back each name whose field id is the table's, and whose spelling is Avro's form of the table's. Any other mismatch is still refused.

**Cost.** One more local copy of such a file.

**Test.** `test_engines_append_to_columns_whose_names_they_respell`.
