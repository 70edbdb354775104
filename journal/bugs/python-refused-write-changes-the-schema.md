# A refused write still added and widened columns

**Found** by a model, in a test of the real programs, with a conflict and with a wrong sequence.

**Cause.** Columns are declared before the commit, so that no reader meets a file that the table does not describe.

**Fix.** Just before it declares, Python looks at the sequence, the retention, the downsampling, the cells to replace and their open deletions. `tamp put --replace` had the same fault, and now looks at its cells too.

Only an admin may list deletions, and a model found that the look then failed a writer's sound replacement. A refusal of that look is now passed over.

**Still open.** A refusal whose cause comes after that look, or is another, such as a deletion that has ended since the read, leaves the columns. Only a commit that carries its declaration would end that. It needs a new kind of result in the log, and was not tried.

**Cost.** One or two reads, in a write that changes the schema.

**Test.** `test_a_refused_write_leaves_the_schema`, `test_a_refused_replacement_leaves_the_schema`, and `test_known_bug_a_write_that_is_refused_at_the_last_moment_leaves_its_columns`.
