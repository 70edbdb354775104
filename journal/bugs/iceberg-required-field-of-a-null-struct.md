# Engines filtered a required field of a null struct wrongly

**Found** by a model, in a test of the real programs.

**How it showed.** `geo.lat IS NULL` found nothing in Trino and pyiceberg, though both read nulls there.

**Cause.** Both take a required field never to be null, whatever its struct is.

**Fix.** In a published table such a field may be null. The node loosens it when a table is created, published or given columns, and publishing rewrites the files that have it required. The catalog shows it as optional in older tables too.

**Not chosen.** Changing only what the catalog shows was tried first. It cured Trino, but pyiceberg binds its filter again to each file's own schema.

**Cost.** The field loses its `NOT NULL`. A table that an earlier release published must be published again for pyiceberg.

**Test.** `test_a_required_field_of_a_null_struct_is_null`, `TestNoFieldOfAStructThatMayBeNullIsCalledRequired`.
