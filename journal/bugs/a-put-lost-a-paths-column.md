# A put lost the column of a Hive path

**Found by** a model that tested the unchanged programs.

**How it showed.** An import refused `region=us/p.parquet`, and advised `tamp put`. That committed the rows with no region, and said nothing.

**Cause.** Folders and manifests looked at a file's path, and `put` did not.

**Fix.** `put` refuses such a file unless `--no-path-columns` is given, as a manifest's import does.

**Cost.** A script that puts files from a folder with `=` in its name needs the flag.

**Test.** `test_a_put_does_not_leave_a_paths_column_out_unasked`.
