# A failed CREATE TABLE AS left an empty table

**Found** by a model, with Trino 434 and pyiceberg. A retry with `IF NOT EXISTS` then succeeded, and added no rows.

**Cause.** An engine needs a folder for its files before it commits, and only a table has one. So the catalog made a staged table at once.

| Option | Outcome |
| --- | --- |
| Make the table at once, and hide it from engines | Not built. Tamp's own commands would still show it after every failed job. |
| Build it under another name, and rename it | Not built. A table's name chooses its shard. |
| Create the table at the commit, and then append | Not built. A catalog that dies between the two leaves the empty table. |
| **Create it closed at the commit, add the rows, and open it** | Chosen. A restore already fills a table in this way, so every door refuses it meanwhile. |

**Fix.** Staging creates a closed table only for the moment that it takes to get an edition's folder, drops it, and leaves a note of the plan in that folder.
The commit reads the note, which proves that the folder was staged for this name. pyiceberg checks that the UUID stays the same, so the table stores a seed for it, which needs level 5.

**Cost.** Staging takes three commands instead of one, and its drop shows in the history. If a catalog dies during a commit, `tamp table list` shows the closed table until the next creation of that name drops it.
Of two commits at once, the later may win. Below level 5, a staged creation is refused.

**Tests.** `test_a_failed_create_table_as_leaves_no_table`, `test_one_of_many_staged_creations_adds_its_rows`, `TestAStagedTableExistsOnlyFromItsCommit`.
