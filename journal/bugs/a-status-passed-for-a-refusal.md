# A committed append was reported as failed

**Found** by a model, in a test of the real programs.

**How it showed.** Python raised `RefusedError` for committed rows after a proxy's 404, and after a revocation. A proxy's `{"error": "text"}` killed the thread that renews a pin. A Go listing gave up at a proxy's reset. An Iceberg catalog that was cut off answered a repeated commit with 503.

**Cause.** Each client judged by a status that no shard had given. Nodes gave bare statuses of their own for denials and unreadable requests, and ended calls that were under way with 401.

**Fix.** A node states a `Refusal` whenever it has certainly done nothing, and never otherwise. A revocation ends a call with `UNAVAILABLE`. Python ends a call only on such a refusal, or on an answer that has its route's field, and `Nodes.stream` doubts any error of a change after a try that may have left. Go retries every status that its gRPC library made up for a proxy, and calls a bare denial of a change unknown. The Iceberg catalog's `route` calls a commit unknown whenever the cluster is out of reach or the credential is no longer known.

**Not chosen.** A header that marks a node's answers. Proxies may drop it, or keep it on a page of their own.

**Cost.** A proxy that keeps answering 404 or 413 now takes a call's whole timeout. So does a denial of a role by a node of the last release, in Python. Go calls such a node's denial of a change unknown.

**Test.** `python/tests/test_proxies.py`, `TestNoAnswerOfAProxyEndsAPlainCall`, `TestNoAnswerOfAProxyEndsACommit`, `TestABareDenialIsNoVerdictOnAChange`, `TestARevocationRefusesNoCallThatIsUnderWay`, `TestACommitThatCannotBeJudgedIsUnknown`.
