# After a merge, pandas read intervals in rows that had none

**Found** by a model, in a test of the real programs. They were (-2^63, -2^63].

**Cause.** A merge puts nulls in the rows of a file that lacks a column, and pandas casts the nulls of integer intervals to integers.

**Fix.** Such files stay unmerged, with the reason. Intervals of floats or times, and a column that every file has, merge as before.

**Test.** `TestEveryReaderReadsFromAnOutputWhatItReadFromTheInputs`, cases `unmergeable-intervals` and `float-intervals`.

**Not chosen.** A refusal by writers, who cannot tell a table's first rows from later ones, would stop programs that have the column in every append. Storing a plain struct would change the column's mark.
