# A takeover missed the files of its last moment

**Found by** a model, in seed 301000001 of `TestDisastersDuringTheMigration`.

**How it showed.** `tamp takeover --moved-to` said that all was well, and a table then listed a file that only the old store had.

**Cause.** It looked for the files in the copy of the bucket, and only then stopped writes.

**Fix.** It looks again once they have stopped, if any shard that changes stores was taking them.

**Cost.** A second survey in that case. If that refuses, the cluster stays stopped until the takeover is repeated.

**Test.** `TestATakeoverInACopyOfTheBucketLooksForTheFilesThatCameBeforeItStoppedWrites`.
