# A forked child kept a closed listener open

**Found by** CI, where `TestAReusedAddressGetsNoCalls` failed once with "address already in use". A model traced it.

**How it showed.** The test stops a node, and starts another at the same address. Beside a test that starts children without pause, it failed 21 times in 94.

**Cause.** From its fork until its exec, a child has a copy of every socket of its parent. So a listener that the node had closed went on listening for a moment. A coordinator starts no children, so only tests met this.

**Fix.** [The listener](../../internal/server/listener.go) is shut down before it is closed, which ends it for every process that has it. A trial of that gave no failure in 95 runs.

**Test.** `TestAClosedListenerFreesItsAddressThoughAChildHasItsSocket` holds a second descriptor, as a child would.
