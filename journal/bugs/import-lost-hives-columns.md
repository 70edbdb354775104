# An import lost Hive's partition columns

**Found by** a model that tested the unchanged programs.

**How it showed.** A million rows were imported from `day=…/region=…/part-0.parquet`. They came back without `day` and `region`, with no warning.

**Cause.** Those columns are in no file. The import took the path only as the name of a partition.

**Options.**

| Option | Verdict |
| --- | --- |
| Record the values in the catalog, and have readers add them | Not built. Every reader would need it, in Go, Python and Iceberg, and a program that reads the listed files itself would still lose the columns. |
| Convert the files, and commit them as ingests | Not built. The table would count as written to, and lose the import's dry run, its undo and its safe repeat. |
| Import a copy that has the columns | Chosen. No reader and no merge changes. |

The copy is the original's pages, then pages of one repeated value, then a new footer. It is checked before it is written, and is the same at each try.
The footer is edited as bytes. The library's own structure cannot leave out a count of nulls, so decoding and encoding a footer would say "no nulls" of a column whose writer had said nothing.

A manifest that would lose such a column is refused. So is importing a file both as it is and as a copy.

**Still open.** A copy's name is fixed, so a repeated import can race with a write that an interrupted one abandoned. A random name would end that, but the ledger knows only hashes of whole paths. Once the first copy was merged and released, a repeat would not recognise the file, and would double its rows.

**Cost.** The command reads each such file twice, writes it once and reads the copy back. The bucket holds both until the user deletes the originals.

**Tests.** `test_columns_keep_their_types_escapes_and_nulls`, the others of its file, `test_the_columns_of_an_imported_files_path_reach_engines` and `FuzzPathColumns`.
