# Sound files with the first layout of seal were called damaged

**Found** by a model, in a test of an upgrade on the real programs. `tamp scan --key` refused every larger file that a build between two releases had merged or appended, and `tamp put` refused such files too.

**Cause.** The seal gained copies of the page headers and kept its magic, so the end of an older file's offset index was taken for their length. The tests' helper wrote only the new layout.

**Fix.** The layout with headers has a magic of its own. An older seal counts as none, in Go and Python.

**Cost.** Such a file is compared whole with its checksum before a read by key, until it is merged again.

**Tests.** `TestAFileWithASealOfTheFirstLayoutIsReadAsOneWithNone` and `test_a_seal_of_the_first_layout_counts_as_none`, on a file that the older code wrote.
