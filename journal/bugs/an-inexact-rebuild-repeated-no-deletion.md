# A rebuild that accepted a loss repeated no deletion

**Found by** a model. `--accept-data-loss` needed `--undo-deletions` even if the deletions were named. The deleted rows then came back until the operator repeated each deletion, which also removed later writes of the same keys. No release had this.

**Cause.** Only a matching digest showed that a deletion was named rightly, and which inputs it had covered.

**Fix.** From level 5, a job's record has the number of each deletion that it carried out, how many of its inputs that covered, and how many rows went. It still has no key or value: even a hash would let anyone test a guess at an erased key.
[The rebuild](../../tableops/rebuilddeletions.go) wants as many deletions named as the records have, oldest first. It repeats each on just the ancestors that it covered, and refuses if that removes more rows than the real ones did.

**A wrong guess:** that comparing the result's row count with and without the deletions would catch a range that is too wide. In a newest-wins table, later writes of the deleted keys hid two of four removed rows, and two sound rows went. Each deletion is now counted on the inputs that it covers.

**Tests.** `TestConsentRepeatsNamedDeletionsAndSparesLaterWrites` and `TestConsentBringsBackNoRowThatWasDeletedFromASibling`.

**The count was not enough.** It let [a mistyped deletion](a-rebuild-believed-a-misnamed-deletion.md) pass, so each is now compared with its record too.

`--undo-deletions` is still needed for merges from before level 5, and if no deletion took a row from the lost files. So it is in a newest-wins table that has had a deletion which the file's records lack: a lost row may have hidden an older value which that deletion covers. And so it is if a merge behind the file had several outputs, unless each of the table's deletions is repeated on that merge's inputs: a row that was deleted from a sibling is in no neighbour, and would pass for the lost file's. In the last two cases, the named ones are repeated all the same.
