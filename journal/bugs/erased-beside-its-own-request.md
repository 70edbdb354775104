# *Erased* was said while the deletion's own request was in the store

**Found** by a model.

**How it showed.** The test of the whole kind found it. A deletion that matched no file was purged within a second, and the last link and its checkpoint had the key.

**Cause.** A checkpoint's own link is not trimmed, and here it had both the request and the purge. The state also keeps a description of each change until its link has settled.

**Fix.** The leader settles a link before it logs a purge.

**Test.** `TestADeletionThatFindsNoRowsLeavesNoRequestInTheStore`.

**Cost.** One link for each purge.
