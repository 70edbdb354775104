# A busy Go client was cut off again and again

**Found** by a model, testing [the bound on unfinished requests](open-node-held-unfinished-requests.md) on a real node. One client made 600 imports of 1.5 MB at once.
The node closed its connection over 30 times, and 550 or more of the calls had no answer in 20 s. The second release answered them all.

**Cause.** gRPC interleaves the requests, so the node held 256 MiB before many were whole, and its throttle sees only whole ones.
The client then sent them all again at once: unlike its session, its plain calls had no bound on bytes in flight.

**Fix.** Plain calls of over 2 KiB wait in the Go client while 64 MiB of them are unanswered on their connection, with or without TLS.
A node works on no more of one caller's at once. The node's bound is unchanged. The same 600 calls now end in under 2 s, with no closing.

**Cost.** Each plain call's request is sized once more. Not timed.

**Other clients.** A node that stops reading never gets a whole request, and small windows would slow sessions. But each message begins with its size. So the node adds up the sizes that a connection has announced,
and past 128 MiB throttles a plain call before reading it. The others then finish. A sender that ignores this for 192 MiB, and finishes nothing, still loses its connection. Each plain call takes its connection's lock once more.

**Several clients** could still pass the node's limit together: ten with 100 such calls each lost three connections. So the node also adds up what all have announced, and past 160 MiB throttles each connection's second large call.
The first is always let in, or a sender that announces and never sends could shut out all the others.

**What is left.** Hundreds of connections with one large call each, or sessions, can still pass the limit. nginx gives each call its own connection: of 500 calls of 1 MiB through it, 17 got a 502. The Go client had none fail.
On a real node with no proxy, ten clients with 100 such calls each lost no connection.

**Test.** `TestLargePlainCallsWaitInTheClient`, `TestABurstOfLargeCallsKeepsItsConnection`, `TestEveryCallOfAPlainGRPCClientsBurstEnds`, `TestBurstsOfSeveralClientsKeepTheirConnections`.

That last test failed once on a busy machine: one of its 400 reads heard that no leader had confirmed it in time. That is an answer, which clients retry, and now the test does too. A closed connection still fails it.
