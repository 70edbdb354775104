# A refused write left its columns

**Problem.** A write to a Parquet table declared its new columns, and then committed. If the commit was refused, the columns stayed, with types that can never be narrowed.
`tamp put` and Python tried to foresee each refusal, which left a gap between the look and the commit. Go did not look at all.

**Fix.** From level 5 a commit carries its declarations, and the table gets the columns in the same command as the files.

1. The writer has a dry run judge its rows against the table's spec, and writes its files as the answer says.
2. The commit has that spec and the declaration. The door works out the new spec from them, by the same rules as `DeclareSchema`, so a writer can only add and widen. It reads no state.
3. The catalog applies the new spec after every other check has passed, if the table still has the old one. If the table has the new one already, there is nothing to do. Otherwise the commit is late.

The code that foresaw refusals is gone.

**Options that lost.**

- *Judge the declaration while applying.* The rules for columns would become a stored format, and every replica would parse Arrow on its loop.
- *Take the columns back after a refusal.* Another writer may have used them, and a writer that dies takes nothing back.
- *Merge two racing declarations.* Both have given their new column the same field id, and one's files would then be misread by Iceberg's engines.

**Cost.** Of two writers that add different columns at once, one writes its files again. `tamp put` and Python do that by themselves, up to 100 times. A Go program hears *late*, where both commits used to succeed.
A write with new columns makes one more call, and no longer reads its files twice. Other commits pay one comparison.

**Still open.** Until the upgrade is finished, columns are declared before the commit. So are those that a program declares itself.

**Imports.** They declared first too, so one that a writer overtook left its columns. Their first runs now carry the declaration (`TestAnImportThatIsRefusedAtTheLastMomentLeavesNoColumn`).

**Tests.** `TestATableGetsACommitsColumnsOnlyWithItsFiles`, `TestARefusedCommitLeavesNoColumn`, `test_a_write_that_is_refused_at_the_last_moment_leaves_no_column`, and `test_a_write_whose_rival_adds_another_column_first_keeps_both`.
