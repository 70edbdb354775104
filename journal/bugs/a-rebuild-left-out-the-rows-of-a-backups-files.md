# A rebuild left out the rows of a backup's files

**Found by** a model. A backup kept two files. They were merged three times, and Tamp deleted the outputs between. The store then lost the last output. A rebuild with `--accept-data-loss` named the two files, and took none of their rows.

**Cause.** The record of a merge went with its inputs, so nothing led from the lost file to the backup's.

**Fix.** From level 6, such a merge [leaves a small record](../rebuilding-with-a-loss.md#ancestors-beyond-a-forgotten-merge) until the newest backup ends.

**Tests.** `TestConsentKeepsTheRowsOfABackupsFilesBeyondDeletedMerges`, `TestBridgesLeadToABackupsFilesAfterARestartAndARewindAndEndWithIt` and `TestABridgeNamesTheInputsThatAKeptRecordHasNoRoomFor`.

**Cost.** One record on disk for each merge of rows that are older than the newest backup, up to a bound. A rebuild now sees the deletions among those merges too, so it asks for them to be named more often.
