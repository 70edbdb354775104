# An import took the dead files of an Iceberg table

**Found by** a model that tested the unchanged programs.

**How it showed.** `tamp import --prefix` refused an Iceberg table's folder, so the user named its `data/`. After one earlier `DELETE`, 97,863 rows became 197,863, and the deleted ones were back.

**Cause.** The import looked for an engine's records only inside the prefix.

**Fix.** It also looks in every folder above, for the records of Iceberg, Delta, Hudi, Paimon and Spark's streams. It knows the files of DuckLake and of transactional Hive tables by their paths. An Iceberg table whose data is kept away from its records, as with `write.data.path`, is known by its files' names, or by the schema that Iceberg's Java library leaves in their footers. Any other writer's file is known if it has a UUID in its name and a field id in every column, unless it has the name that Spark gives to a plain file. Field ids alone would not do, since pyarrow and Spark keep them when they write a table's rows to a new folder, which is what the refusal advises. So a file with a plain name cannot be told from such a copy. The refusal names the format and the object that shows it.

**Not built.** Reading the current snapshot would serve Iceberg's users better, but needs each format's delete files too.

**Cost.** Five listings for each folder above the prefix.

**Test.** `test_another_formats_table_is_refused_at_any_depth`, `test_an_iceberg_file_is_known_by_its_field_ids_and_uuid` and `test_an_import_knows_the_files_of_icebergs_own_library`.
