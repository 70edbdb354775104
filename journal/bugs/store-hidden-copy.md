# A kill during an overwrite left a hidden copy

**Found** by a model, in a test of the real programs. The store was killed between the link and the rename of a repeated put.

**Cause.** The temporary name is hidden from listings and refused to deletes, and nothing removed it.

**Fix.** A start walks the folder and removes such names. That costs one reading of every folder at each start.

**Test.** `TestAStartRemovesWhatNoListingShows`.
