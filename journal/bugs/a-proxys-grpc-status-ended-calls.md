# A proxy's gRPC status ended calls and workers

**Found** by a model, in a test of the real programs.

**How it showed.** A proxy answered 200 with a `grpc-status`. With 2, 8, 12 or 13 a Go call ended at once as unknown. With 7, `tamp worker` exited.

**Cause.** The client knew a proxy's answer only by the words that gRPC makes up for plain HTTP.

**Fix.** A node gives those four codes only with a refusal, or in its gRPC library's words, so any other is retried. So is a bare denial of a read or a session, if the client first met its cluster at level 4. Earlier nodes give bare denials themselves.

**Cost.** A proxy's lasting denial takes a call's whole time.

**Test.** `TestNoAnswerOfAProxyEndsAPlainCall`, `TestAProxysDenialEndsNoReadAndNoSession`.
