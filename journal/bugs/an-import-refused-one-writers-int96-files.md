# An import refused one writer's INT96 files

**Found by** a model that tested the unchanged programs.

**How it showed.** A folder was refused because one file's times were all whole microseconds, and the others' were not. The advice was to cast a column that had one type everywhere.

**Cause.** INT96 has no unit. Tamp guessed one for each file from its values, and demanded equal guesses.

**Fix.** A file with no Arrow schema fits a table of either unit. A new column gets the finest that any file needs, and a merge gives its output the other unit if its inputs' times need that.

**Cost.** A merge decodes the INT96 columns of such inputs once more.

**Test.** `test_int96_times_of_one_writer_fit_one_table`.
