# DuckDB's null array of fixed size made a table unreadable

**Found** by a model, in a test of the real programs. `tamp scan` printed `[null]` for `[NULL, [5, 6], [7, 8]]`. Python could not read the table, a merge spread that to sound rows, and `verify --contents` saw nothing.

**Cause.** DuckDB 1.5.1 writes an item for each element of a null array. All but the first go on with a list that is not there. Nothing checked that, and merges copied them.

**Fix.** `put` and `import` refuse such a file, and `verify --contents` names it. `scan` passes over the surplus items, and a merge drops them.
A value's place in its row is part of the stored digest, so where one follows a surplus item the merge refuses the file, with the way out. A merge that must keep the first release's digests leaves the items.

**Cost.** `put` and `import` read the lists of DuckDB's files once more, and `verify --contents` those of every file. A merge looks at each level of a list.

**Tests.** `TestAMergeMendsANullArrayOfDuckDBs`, `TestANullArrayInAListHidesNoValueAndDoesNotSpread`, `test_a_null_array_of_duckdbs_is_refused`.

**Not chosen.** Dropping the items wherever levels are decoded would change digests that are stored.
