# An ingest into a dropped table declared its columns in the new one

**Found by** a model, from reading `parquet.Upload` during a test of the Go client.

**How it showed.** A table was dropped and made again while an ingest was open. The commit was late, but the new table already had that file's columns, whose types can never change.

**Cause.** Columns were declared by the table's name, in Go, in `tamp put` and in Python.

**Fix.** An ingest declares only in the table with its lease's id.

**Cost.** None.

**Tests.** The end of `TestAClusterMergesFilesAndTakesOnlyTheFirstTypeOfANewColumn`, and Python's `test_an_append_whose_table_is_replaced_declares_only_under_its_new_lease`.
