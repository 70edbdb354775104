# One flipped bit made a read by key give a wrong value

**Found** by a model, in a test of the real programs. The footer's version went from 2 to 3, and `1005` was read as `005`.

**Cause.** A read of part of a file skips the file's checksum, and before version 6 no other covers the footer. Version 3 gives each value a prefix, and nothing else in the file says so.

**Fix.** A small file, which is fetched whole anyway, is checked whole. So is any file of versions 1 to 3, except Tamp's own with the version that Tamp writes. A read by key of an imported file in those versions therefore costs a whole read, until it is merged.

**Test.** `TestNoFlippedBitOfAFooterChangesWhatAKeyReads`.
