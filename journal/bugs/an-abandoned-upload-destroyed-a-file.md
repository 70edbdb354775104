# An abandoned upload destroyed a committed file

**How it showed.** On MinIO with 16 drives and encryption, a merge's output was committed and then could not be read. Plain `tamp verify` said that nothing was missing.
On four drives the file could be read but was in no listing, and a restore was refused for lack of it. Both came about by themselves, in runs of 800 jobs.

**Cause.** A worker sent a late upload twice under one name, and hung up on the slower copy while MinIO was committing it. Retries after a timeout could do the same, in Go, in Python and in the chain.
The collector, restores and `tamp verify` then each took a listing's word.

**Fix.** [No name is written again while a write to it is in doubt](../one-write-for-each-name.md), where the options are too.
A file that no listing shows is asked for by name before it is called missing. `tamp verify` reads the last byte of every live file, and names those that the listings leave out.

**Cost.** Plain `tamp verify` makes a request for each file, where it made one for each thousand. Each missing file costs a check two more requests.
If the listings of large tables lack over 10,000 files they are believed, since a move looks at an unfinished copy again and again.

**Tests.** `TestAnAbandonedWriteHarmsNoUploadOnErasureCodedMinIO`, `TestTheCopyOfALateUploadHasItsOwnName`, `TestNoNameInTheChainIsWrittenTwice`, `TestAFileThatNoListingShowsIsAskedForBeforeItIsCalledMissing`,
`TestAFileThatIsListedAndUnreadableOrReadableAndUnlistedIsFound` and `test_an_upload_that_got_no_answer_is_repeated_under_another_key`.
