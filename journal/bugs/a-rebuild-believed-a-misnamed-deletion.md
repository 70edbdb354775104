# A rebuild believed a misnamed deletion

**Found by** a model that ran the real programs. A deletion had taken the key `m`, and the file that it wrote was lost. `table rebuild --deleted-key n --accept-data-loss` exited with 0, brought `m` back, and removed the live row `n`. A key that matched no row brought `m` back too. No release had this.

**Cause.** The only check of a name was that [its repeat](an-inexact-rebuild-repeated-no-deletion.md) removed no more rows than the real deletion had. Its author took the condition for forgotten, since a job's record has none. But the table keeps each deletion's description until that is purged, and a purge waits for the very ancestors that a rebuild reads.

**Fix.** [The rebuild](../../tableops/rebuilddeletions.go) describes each named deletion by the function that the coordinator uses, and compares that with the record of the same number. A long description ends with a hash of the whole. If they differ, or the record is gone, or the deletion was cancelled, it repeats none, and needs `--undo-deletions`. A result that matches the lost file's digest needs no such check.

**Not chosen:** repeating the recorded description, so that nothing need be named. It is cut at 200 bytes, and has no parser. Nor does `--undo-deletions` repeat a name that is not shown to be right, since rows that come back can be deleted again, and rows that go cannot be had back.

**Cost.** A condition that means the same but is written in another order is refused. The message shows the recorded one.

**Tests.** `TestConsentTakesNoDeletionThatDiffersFromItsRecord`, `TestUndoingDeletionsRepeatsNoneThatIsMisnamed` and `TestADeletionThatIsForgottenOrCancelledIsNotRepeated`.

## A rightly named deletion revived a row too

A second model found this by reading. A deletion shrank one output of a merge, and a later merge took over that part of its range of keys. The first merge's inputs still had the row, and the lost file's records had the deletion only for an older file. The check for deletions from another output covered only tables whose files can share a key. It now covers each earlier merge with several outputs. The test is `TestConsentBringsBackNoRowOfASiblingThatADeletionShrank`.
