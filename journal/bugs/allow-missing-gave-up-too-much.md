# `--allow-missing` gave up files that were not lost, and their backups passed for complete

**Found by** models that tested the fifth release as users.

**Problems.**

1. With the flag, a move skipped every check. An operator who added it for one file lost six more that the old store still had, and the move named none.
2. A backup that named a given-up file was listed as complete. The recovery's own backup never expires, so that file also stopped each later takeover or override.
3. A restore to an earlier time was refused for a file that only the last state had.

**Options.**

| Question | Chosen | Rejected |
| --- | --- | --- |
| What of a file that only the old store has? | Refuse, and name it. That holds with `--old-store-gone` too, if the old store answers. | Copying it would make coordinators carry the bytes, which may be the whole bucket. |
| How does a listing know that a backup lacks files? | Each shard remembers what was given up, and tells the register. | Looking for each backup's files at each listing costs a listing of the bucket for each backup. |
| Which files no longer stop a recovery? | Just those that were given up, by the hashes of their paths | Excusing every file of a backup that lacks one would let it lose the rest in silence. |
| Where are they recorded? | In the check before a shard's first link, which every move, takeover, override, restore and clone passes | In each procedure: a restore's takeover does not look for files at all. |

**Fix.** As chosen. While a shard lacks a given-up file, each new backup waits for a look at the tables that lack one, so its mark is exact. The same look clears the marks once the file is put back.
A restore to a past state refuses only for that state's files. It gives up those that only backups need, and says how many.

**Cost.** A move with the flag now looks at the new store twice and raises the fence, like any other. A recovery with the flag looks for its files once more. A shard remembers 32,768 files, and any others must be given up again in each recovery.
A restore that names only a copy of the bucket does not look in the original store, since its keys may not be meant for that. Before level 5 nothing is remembered, so only problems 1 and 3 are fixed.

**Tests.** `TestAllowMissingGivesUpNothingThatTheOldStoreHas`, `TestAllowMissingGivesUpNoBackupThatTheOldStoreHas`, `TestAMoveNamesWhatItGivesUpAndMarksTheBackups`,
`TestABackupThatLacksFilesIsListedSoAndStopsNoLaterRecovery` and `TestARestoreToAPastStateNeedsOnlyThatStatesFiles`. The simulator demands the mark too.
