# `tamp store` confirmed a cut part, and padded it with zeros

**Found** by a model, with a part in HTTP chunks and a checksum trailer that ended after a third of its bytes. It got 200, was listed as whole, and the completed object had zeros under a fresh checksum.

**Cause.** [The guard of cut bodies](store-keeps-a-cut-upload.md) knew only `io.EOF`. This body ended with `io.ErrUnexpectedEOF`, which a reader of the library's turns into a plain end.

**Fix.** That error is `IncompleteBody` too.

**Test.** `TestAPartThatIsCutInsideItsChunksIsRefused`.
