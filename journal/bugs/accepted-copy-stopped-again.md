# A copy that was accepted was stopped again by a member that looked late

**Found** by a model, as a test that failed once on a busy machine.

**How it showed.** Just after `--accept-store`, a backup failed with "the data folders were copied", and the shard waited for another acceptance.

**Cause.** Each member noticed an acceptance as a change since its own first look at the shard. One that started or caught up after it saw no change, saw copied folders, and logged the trouble again. The first guess, that the command answers before every shard has the setting, was wrong.

**Fix.** A series of stamps that an acceptance begins in a cold start's minute carries that cold start's name in the random part of its first stamp. Every replica can read that, also from a snapshot, and at any level of the log.

**Cost.** That one stamp has 32 random bits, not 64.

**Test.** `TestAMemberThatStartsLateDoesNotStopACopyThatWasAccepted`.

**Rejected.** A field in the catalog would need the new level, and copies are also made of clusters that are not yet at it.
