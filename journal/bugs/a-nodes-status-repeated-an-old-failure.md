# A node's status repeated an old failure

**Found by** a model, when `TestANodeThatHasJustComeBackAnswersAtOnce` failed once.

**How it showed.** `NodeStatus` said "connection refused" of a node that had just started again.

**Cause.** After a failed dial, a connection repeats that failure for 50 ms or more before it dials again. A call to one named node passed over a connection that gRPC was backing off, but not one in this pause.

**Fix.** Such a call now dials for itself in both cases.

**Test.** `TestANodesStatusIsAskedForAnewJustAfterAFailure`.
