# A client with no credential could exhaust a secured node's memory

**Found** by a model that tested limits on real processes. A hundred commits of 1 MB, each of 500,000 empty files, killed a node of 2 GiB.

**Cause.** gRPC decodes a plain call's request before its interceptors run, and the check was one of those. Nothing bounded how many requests were held,
so a caller with any credential could do the same. A session also kept its largest commit's decoded files.

**Fix.**

- Every call is served as a stream, whose request is read only after the check. One path now checks all calls.
- A large request waits for room in a budget before it is decoded, over HTTP too. Each caller may have as much as remains free.
- Open calls and sessions have shares too, of a number that grows with the node's memory, and only 2,048 unknown secrets wait for the list at once.
- gRPC buffers up to 16 MiB for each stream, whether or not anybody reads. So a secured node counts what each connection has sent and not had taken, and closes the largest past 256 MiB.

A count of open calls was rejected: one low enough to bound 16 MiB each would refuse ordinary bursts. Blocking in gRPC's tap would deadlock, since headers can overtake earlier calls' data.

**Cost.** On a secured node, a goroutine for each plain call. One more pass over a request of over 2 KiB, or 64 KiB in a session. Not timed.

A node without secrets [came later](open-node-held-unfinished-requests.md).

**Tests.** `TestNoRequestIsDecodedBeforeItsCallerIsAdmitted`, `TestRequestsThatAreNeverFinishedCostTheirConnection`, `TestACallerThatFloodsWaitsAlone`,
`TestAClientThatOpensCallsWithoutEndIsTheOneRefused`, `TestOnlySoManyStrangersWait`, `TestASessionKeepsNothingOfARequestOfManyFiles`.
