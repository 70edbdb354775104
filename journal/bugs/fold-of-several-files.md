# A fold of large nested columns failed, and a sound file was quarantined

**Found** by a model, in a test of the real programs, with a list of categories in 1.2 million rows.

**Cause.** A fold first merges its inputs, and gave up if that made more than one file, as such columns do.

**Fix.** It folds each of those files.

**Cost.** A step that two files share keeps a row in each.

**Test.** `TestAFoldTakesNestedColumnsThatNeedSeveralFiles`.
