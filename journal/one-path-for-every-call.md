# One path for every call

**Decision, which stands.** Plain gRPC calls and HTTP requests go through the same sessions as the Go client's, so every check is written once.

Three kinds of client reach a node: sessions, plain gRPC calls and HTTP. Each extra path would be another place to forget a limit or, later, a credential.
So a plain call opens a session of its own at the door, and the HTTP gateway is a gRPC client of its own node, over a pipe in memory.
grpc-gateway can call the service directly instead, but that mode skips interceptors and has no streams. We did not time the two.

## What a session costs

One run each, on 16 cores of a machine that other work was overloading.

| | |
| --- | --- |
| Reader and writer CPU for a job of 10 inputs, from a profile of `BenchmarkSession` | 3.8 µs and 6.7 µs, on each stream's own goroutines |
| Jobs/s in that benchmark: one node, one table, clients in the same process | 36,000; the shard's loop was the busiest goroutine by far |
| 20,000 polls parked, three nodes (`tamp-lab bench idle --slots 20000`) | 21 threads, 0.11 cores and 128 MiB on the busiest; a job started within 36 ms |
| Listing a million files (`BenchmarkListFiles`), with the client's decoding | 1.8 million files/s |

At 10.5 µs a job, 150,000 jobs/s would take 1.6 cores here. That is arithmetic: no run has reached that rate.

## Bounding a session

| At the bound | Why not, or why |
| --- | --- |
| Refuse every further call | Results would be refused under overload, and the refusals pile up if the client is not reading |
| Stop reading | Parked polls do not finish by themselves, so they would lock out the results and the pings behind them |
| Refuse polls, and stop reading for the rest | Chosen. What stops the reader always drains, unless the client itself is not reading. |

A client that pings and never reads would still be given jobs. So a ping is not passed to the door while the last one's answer is untaken. That
bites only once the connection's buffers are full. Before then, such a client looks like any worker that dies with its jobs.

## A listing's age

A `Send` that waits for a slow reader ignores any context that the handler derives. The choices were a second goroutine for every listing, or a deadline on the stream's
own context, which only gRPC's tap handle can set. We took the tap. It is marked experimental, so a test shows that it still frees a blocked `Send`.

## One port

Serving gRPC through `net/http` is the usual way to share a port, and puts a second HTTP/2 stack under the data path. We read the first three bytes of each connection
instead. The price, seen in gRPC's source, is that the wrapped connection gets no `TCP_USER_TIMEOUT` and keeps its read buffer while idle. Keepalive pings cover the first.

## Surprises

- The generated decoder accepts strings that are not UTF-8, and the standard decoders refuse them. One such member name, accepted at init, would have broken `Status` for every strict
  client for the life of the cluster. A test found it. The fuzz test now decodes each answer strictly.
- The gateway's defaults drop unknown JSON fields and query parameters, so `min_windw=8` would have listed everything. Both are now errors.
- `http.CrossOriginProtection` lets GET through and does not look at DNS rebinding, so the guard is our own.
