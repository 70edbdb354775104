# Parquet files that were joined end to end lost rows

**Found by** a model that tested the unchanged programs.

**How it showed.** `tamp put` of three files that `cat` had joined stored 1,000 of 3,000 rows.

**Cause.** The files had one layout, so the last one's footer described the first one's pages.

**Fix.** Only the bytes that the footer does not account for are searched: those between its last page or index and itself.
A new file is refused if a file ends there and another begins, with room for all that the footer describes. The search runs back from the last such place, so the earlier files' sizes do not matter.

**Failed attempts.** The first fix sought two magic words in a row, and a model passed it with a newline between the files. The second sought a footer of the same rows and columns, and a model passed it with a shorter last file.

**Cost.** One more small read of a file that is mostly footer, and up to 16 MiB and a footer of one that is mostly unaccounted for.

**Tests.** `test_a_put_refuses_files_that_are_joined_end_to_end`, `test_a_put_refuses_joined_files_whose_last_is_shorter`, `test_a_put_takes_a_sound_file_with_other_footers_in_it`.
