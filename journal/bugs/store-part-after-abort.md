# A part that ended after its abort stayed for ever

**Found** by a model, in a test of the real programs. A paused writer went on after the collector had aborted its upload.

**Cause.** versitygw made the upload's folder again, without the attribute by which it lists uploads.

**Fix.** A part is named in its upload's turn, and only if that is open. A start removes the folders that earlier releases left.

**Test.** `TestAPartThatEndsAfterItsAbortIsRefused`, `TestAStartRemovesWhatNoListingShows`.

**A slip.** The first version answered 500, since versitygw wraps the hook's error and then does not recognize it.
