# A writer heard the verdict of another result

**Found by** models: two cases by a tester of the Go client on a real cluster, and the third by reading, then shown with `tamp put`.

**How it showed.** After a true duplicate, every later sequence on that ingest was a "duplicate" too. A second erasure under one ingest returned
nil and erased nothing. Other rows under a sequence older than 32 were a "duplicate". In each, the writer took rows for saved that were not.
Python declares no digests, so there any batch with the same number of rows passed.

**Cause.** A closed token kept a hash of its files alone, and a duplicate kept nothing. A repeat was a duplicate unless it was shown to differ.

**Fix**, from level 2. A closed token keeps a hash of the whole result. Another result is invalid after a commit, and late after a duplicate.
A repeat is a duplicate only if it is shown to be alike, by its cells, the cells that it replaces, and its digests or checksums. If it is shown
to differ it is invalid. Otherwise it gets a new verdict, "sequence used": `SequenceUsedError` in Python, status 3 from `tamp put`.

**Mended afterwards.** The first version left a restored table with sequences alone, so a true replay after `tamp table restore` got the new verdict. The summaries now go along.
A writer that left out an expired run, and replayed the whole batch, was told to take a new sequence, which would have doubled the rest. That is "sequence used" too.

**Rejected.** Calling the third kind invalid: that verdict tells a writer to take a new sequence, which would double a true replay.
Calling other checksums a difference: another version of pyarrow writes the same rows in other bytes. Putting the producer in the fingerprint
that a door makes: a retry through a door of the other release would be invalid though it had committed. Remembering every commit: no bound.

**Cost.** 8 more bytes for each remembered commit, and a second pass over a numbered result's files. A writer that replays from far back must handle the new verdict.

**Limit.** At level 1, other rows can still be a duplicate: `TestKnownBugAtLevel1OtherRowsUnderAUsedSequenceAreADuplicate`.

**Tests.** `TestAClosedTokenAnswersForOnlyTheResultThatClosedIt`, `TestOnlyAReplayThatIsKnownToBeAlikeIsADuplicate`,
`TestVerdictsAndSummariesOfLevel1StillAnswer`, and Python's `test_other_rows_under_a_used_sequence_are_an_error`. The history checker no longer excuses old steps.
