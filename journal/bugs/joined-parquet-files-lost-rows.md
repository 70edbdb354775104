# Parquet files that were joined end to end lost rows

**Found by** a model that tested the unchanged programs.

**How it showed.** `tamp put` of three files that `cat` had joined stored 1,000 of 3,000 rows.

**Cause.** The files had one layout, so the last one's footer described the first one's pages.

**Fix.** A new file is refused if another footer of the same rows and columns follows its last page. The first fix sought only two magic words in a row, and a model passed it with a newline between the files.

**Cost.** One more read of the end of a file that is mostly footer.

**Test.** `test_a_put_refuses_files_that_are_joined_end_to_end`.
