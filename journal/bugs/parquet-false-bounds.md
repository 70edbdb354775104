# False bounds in polars' files hid rows from Python

**Found** by a model, in a test of the real programs. `snapshot(key=)` found none of 20 stored hashes near 2^63, a filter on a wide decimal gave 0 rows for 1,000, and a newest-wins table gave an overwritten row.

**Cause.** polars 1.44 joins its pages' bounds in the wrong order for unsigned integers and for decimals in bytes. fastparquet was seen to do so for categories. Nothing compared bounds with values, and pyarrow skips by them.

**Fix.** Python shows pyarrow such a file with a footer that lacks those bounds and their page index, unless Tamp or pyarrow wrote it. That needs no local copy, and covers files that are already stored.
`tamp verify --contents` names a file whose row groups have false bounds of those types, since other engines trust them too. A merge mends it.

**Cost.** Until a merge, a filter or a key of those types skips no row group in such a file.

**Test.** `test_false_bounds_hide_no_rows`.

**Not chosen.** Refusing the file would refuse what polars writes by default, and help no table that has one.
