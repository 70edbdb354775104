# A second import was refused for a new file's name

**Found by** a model that tested the unchanged programs.

**How it showed.** With pyarrow's random names, 14 of 20 second imports were refused, even into an append-only table.

**Cause.** A folder's order by name was taken for an order of age, in which new runs must come last.

**Fix.** Names order a folder's files only where they may hide rows of a newest-wins table.

**Cost.** None.

**Test.** `test_a_new_file_is_added_whatever_its_name` and `test_an_earlier_name_is_taken_if_it_hides_no_later_one`.
