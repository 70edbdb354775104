# `--plain-files` named files before their sync

**Found by** a model, with two power cuts, the first during that start. Deleted objects came back with no bytes.

**Cause.** Each file got its name at once, and one sync followed them all.

**Fix.** Files are written under temporary names, 4,096 at a time, and are named after a sync.

**Test.** `TestNoFileOfASmallObjectHasItsNameBeforeItIsSynced`.
