# A flaky store got sound files quarantined

**Found** by a model, in a test of the real programs.

**How it showed.** A proxy gave its 404 to a quarter of the requests.

**Cause.** One more failure, between two probes that worked, made an input bad, whatever the answer was.

**Fix.** An answer about the keys, the bucket, the load or a proxy never counts against a file. Any other must recur for 12 rounds, or for 3 s.

**Cost.** Up to 22 more reads of one byte before a file is called bad.

**Test.** `TestAFewFailuresInARowDoNotMakeAnInputBad`, `TestSomeAnswersSayNothingOfAnObject`.
