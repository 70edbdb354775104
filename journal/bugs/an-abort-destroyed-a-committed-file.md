# Aborting an upload destroyed a committed file in SeaweedFS

**Found** by a model.

**How it showed.** The filer died while it completed an upload in parts. The file committed, and the upload's folder stayed. The collector aborted it, which deleted the chunks that both shared.

**Cause.** The collector aborted every upload of a closed token, without asking whether its path was in use.

**Fix.** An upload is judged by the same function as an object of its path. The shipper likewise spares the upload of a link that is in the store.

**Test.** `TestAnUploadIsAbortedOnlyOnceNothingNeedsItsPath`. `TestOnlyClosedTokensLoseTheirMultipartUploads` no longer demands the abort of an upload to a live path.

**Cost.** The parts of a first try at a live file stay until that file goes.
