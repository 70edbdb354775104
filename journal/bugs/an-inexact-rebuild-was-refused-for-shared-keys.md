# A rebuild that accepted a loss was refused for files that share a key

**Found by** a model. If a merge had ended a file within a key, as it always does in an unsorted table, and that file and one of its inputs were lost, `--accept-data-loss` was refused. The operator had to sort out the surviving rows by hand. No release had this.

**Cause.** The ancestors' rows in the file's key range include some of its neighbours'. Only the digest could say where its own begin, and the merge's row counts are no help once an input is missing.

**Fix.** [The rebuild](../../tableops/rebuildsiblings.go) reads the neighbours, and leaves out one equal row for each of theirs. If none is left, it removes the lost file. All exact rebuilds come first.

| Choice | Why |
| --- | --- |
| Only siblings count as neighbours, if every output of the merges is accounted for | An unrelated file may have an equal row, which is no reason to drop one. If a sibling has been merged onward or replaced, any file that shares the key counts. A surviving row that equals one of an unrelated file is then kept once, and not twice. |
| Of two lost siblings, the later gets the rows of their shared key | If the first took them and the command were interrupted, an exact rebuild of the second would repeat some. This way round, the same accident loses only rows of a file whose loss was accepted. |
| The rows of a surviving intermediate file are added, unless the result has them | Such a file may be the last copy of a lost ancestor's rows. Random histories showed that this refusal was as common as the first: 4 of 6 with two generations. |

**Tests.** `TestConsentKeepsEachSurvivingRowOnceAmongFilesThatShareKeys` on 24 random histories, `TestConsentMendsAnUnsortedTableWhoseMergeHadSeveralOutputs` and `TestConsentKeepsARowThatAnUnrelatedFileHasToo`.

**Still refused,** with the ancestors kept: a file whose neighbour may be downsampled, since its rows equal no ancestor's; one whose neighbour is lost too and came from another merge, until that is mended or removed; and one whose rows a neighbour's divide into over 1,000 stretches.

The first choice above [lost rows](an-inexact-rebuild-dropped-a-twin.md), and [a new design](../rebuilding-with-a-loss.md) has since replaced the first and the third.
