# An overwrite in another folder doubled rows

**Found by** a model that tested the unchanged programs.

**How it showed.** A writer replaced `day=5/run1/a.parquet` by `day=5/run2/b.parquet`, which had the same rows and more. A repeated import added them all.

**Cause.** An original that had left was [compared](a-second-import-doubled-an-overwritten-partition.md) only with the new files of its very folder.

**Fix.** It is compared with every new file of its Hive partition, of one inside that, and of one around it. A file whose path gives a column another value, such as `batch=2` for `batch=1`, has other rows, and is added.

**Cost.** More imports need `--originals-deleted`.

**Test.** `test_a_partition_that_was_overwritten_in_another_folder_is_not_doubled`.
