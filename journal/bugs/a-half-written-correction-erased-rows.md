# A half-written correction erased rows

**Problem.** A program that corrects a cell died after 10 of its 1,000 rows. `tamp put --replace` took the short file, and the other 990 rows went. Go, Python and HTTP did the same. Only a pipe was checked.

**Fix.** From level 5 the catalog compares the rows that a replacement brings with those that its cells have, and refuses fewer unless `remove_rows` is set. That is `--yes` on the command line.
Tombstones count as rows on neither side. `tamp put` and Python make the same check first, to word it for their users, and so also during a rolling upgrade.

In a newest-wins table the files hold overwritten rows too, and the catalog cannot tell how many. The writer may say how many rows it read, as `tamp scan --guard` and Python do. Without that, the stored count stands, which errs towards refusing.

**Options that lost.** Asking for consent to every replacement would teach programs to give it always. Comparing keys would also catch a file that drops some rows and adds as many,
but the catalog sees no keys, an append-only table's rows have no identity, and a file that is cut off is always shorter.

**Cost.** Roll-ups and erasures must add one option, and a client of an earlier release cannot make them. The check reads the records of the replaced files, which the guard has in memory already.

**Tests.** `TestAReplacementRemovesRowsOnlyWithYes`, `test_a_replacement_removes_rows_only_with_consent`, and the catalog's script `replace-consent`.

**The first fix had a hole,** which a tester (a model) found. It added up the rows of all the new files, so in a newest-wins table two files with the same keys passed for twice the rows, and ten rows became six with no consent.
`rules.SureRows` now counts only the largest of the runs whose key ranges overlap. The cost is that a sound replacement in overlapping files needs consent too. The last case of `replace-consent.txt` failed without it.
