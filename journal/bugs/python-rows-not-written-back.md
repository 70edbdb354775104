# Python refused the rows that it had just read

**Found** by a model, in a test of the real programs, with an Enum, ordered categories, or INT96 times beside others.

**Cause.** A snapshot's plain types had no marks, and pyarrow stores all of a file's timestamps alike.

**Fix.** A marked field of a snapshot carries its mark as metadata, and a write to a table with that mark gives it the table's type again. INT96 beside INT64 is written as 12 bytes, which the footer then calls INT96.

**Cost.** None.

**Test.** `test_marked_rows_can_be_written_back` and `test_int96_times_are_written_beside_others`.
