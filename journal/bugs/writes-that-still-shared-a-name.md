# Five kinds of write still shared a name

**Found by** reading, after [an abandoned upload destroyed a file](an-abandoned-upload-destroyed-a-file.md). None was seen to destroy one.

**Cause.** A part after a 5xx, a repeated import's copy, s3fs's retries, a merger's own client and the marks of old backups each wrote a name again while an earlier write could still arrive.

**Fix.** [Each has its own way to another name](../one-write-for-each-name.md#parts). Three cases [have no fix](../one-write-for-each-name.md#writes-that-keep-their-name), and are expected failures.

**Tests.** `TestAgainstTampStore` (its parts "no write in doubt is repeated" and "a fault costs one part"), `TestARepeatedImportWritesNoCopyUnderAnEarlierName`, `test_s3fs_repeats_an_upload_under_another_key`,
`TestAMergersOwnUploadIsCommittedAsACopy`, `TestALateWriteDoesNotDestroyAnOldBackupsMark` and `TestTheLastStampStandsWithoutItsPlainName`.
