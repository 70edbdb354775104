# An engine's append that no commit could hold was called unknown, and kept its column

**Found** by a model, by looking for refusals that the trial of a commit does not foresee. 400 cells with keys of 4,000 bytes were told that the commit may have been made, and to repeat it.

**Cause.** Only the commit itself checked its limits. The catalog calls any failure there unknown, and has by then declared the new columns.

**Fix.** A conversion ends by checking those limits, so the append is refused before either.

**Cost.** One more pass over the files' records.

**Test.** `test_an_append_beyond_a_commits_limits_leaves_no_column`.
