# A `SlowDown` that came before the body was not waited out

**Found** by a model.

**How it showed.** A store refused large PUTs by their headers, and closed the connection. Every put gave up within 30 s, with "connection reset by peer".

**Cause.** net/http reports its failed write in place of the answer, so each refusal counted as one of eight tries.

**Fix.** For two minutes after a body is cut off, writes send `Expect: 100-continue`. Sending it always would cost every large write a round trip. A first try changed nothing, since net/http waits only if the request says HTTP/1.1.

**Test.** `TestASlowDownThatComesBeforeTheBodyIsWaitedOut`.

**Cost.** One round trip for each large write in those two minutes, or 2 s with a server that ignores the header.
