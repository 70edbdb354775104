# An engine's refused append kept its new column

**Found** by a model, from reading the code, and then shown with pyiceberg.

**How it showed.** A transaction added a column, and appended a damaged file or an expired window. It got a 400, which means that nothing changed, and the table had the column.

**Cause.** The column must be declared before a file may have it, and the files were read only afterwards.

**Fix.** Such a commit first converts its files by the schema that it asks for, and looks at the retention. Only a change of the table between that trial and the commit can still leave the column.

**Cost.** Those files are converted twice, and the first copies are orphans.

**Since level 5** the columns travel in the commit itself, so the files are converted once, and no change of the table can leave a column.

**Test.** `test_a_refused_append_leaves_no_column`.
