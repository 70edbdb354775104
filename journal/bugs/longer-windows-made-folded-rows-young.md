# Longer windows made folded rows pass for new ones

**Found by** a model that tested the unchanged programs.

**How it showed.** After a downsampled table of hours was tied to days, a repeat of one sample overwrote the sum of 100.

**Cause.** A window counts as folded once its end is old, by the table's present length.

**Fix.** The door refuses longer windows for a downsampled table that has files.

**Cost.** Such a table must join its windows instead.

**Test.** `test_windows_cannot_be_lengthened_once_rows_may_be_folded`.
