# A completion that raced with an abort reported success

**Found** by a model, in a test of the real programs. The answer had the new ETag, and the object the old bytes.

**Cause.** Aborts did not take the upload's turn, so the parts could go after the completion had looked for them.

**Fix.** Completions, aborts and the naming of parts all take the turn.

**Test.** `TestAnAbortWaitsForACompletion`.
