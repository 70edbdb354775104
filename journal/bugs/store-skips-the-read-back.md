# Behind a proxy, `tamp store` skipped the read-back

**Found** by a model, in a test of the real programs. With `X-Forwarded-For` added, a damaged output passed its check, and its inputs were deleted.

**Cause.** Only the store's front read the file, and the front passes on any request with a header that it does not know.

**Fix.** The read-back moved to the backend's `HeadObject`, which is now the only path for it.

**Test.** `TestAReadBackReadsTheFileWhateverElseTheRequestHas`.
