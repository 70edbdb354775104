# A listing never got through a slow link

**Found by** a model, as a tester of the Go client behind a proxy of 100 kB/s. The case of a large request came from reading.

**How it showed.** `List` said "the node is silent" of one node after another until its deadline, though HTTP listed the table in 6 s.

**Cause.** A node was silent unless a whole message came within 750 ms, and the answers to pings waited behind the listing. Patience grew only for a node that had answered.

**Fix.** Bytes that arrive are a sign of life. Nothing shows that a request is still leaving, so patience also doubles once every node has been silent.

**Cost.** One atomic addition for each read from a socket. After every node has been silent, a call leaves the next silent one more slowly.

**Tests.** `TestAListingGetsThroughASlowLinkAtItsFirstTry` and `TestALargePlainRequestGetsThroughASlowLink`.
