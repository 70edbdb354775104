# A second rewind reordered a merge's inputs

**Found by** a model, by reading, and then shown by a test. The files a, b and c were merged. A restore went back to before that, b and c were merged before a, and a second restore returned to the first merge. Its record then listed b, c and a, beside the marks of a, b and c. A rebuild would have called all three damaged. If a backup kept them, the record lost its marks and had the wrong order.

**Cause.** The rewind gave the files their old successor, and wrote them down in the order in which it met them.

**Fix.** From level 6, each such file [gets a record of its own](../../internal/core/catalog/rewindsuccessors.go), with its rank and its mark.

**Tests.** `TestASecondRewindKeepsTheOrderAndTheMarksOfAMergesInputs`.

**Cost.** More records, after a second restore only.
