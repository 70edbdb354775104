# What a call costs between the client and the leader

**Decision (stands).** A client sends a frame as soon as the goroutines that are ready have run, with no timed gap, and commits at the leaders from 8 calls in flight for each node.
The door passes results on without reading them. The client still encodes protobuf, waits in a `select`, and talks gRPC. This overturns the 1 ms gap of [one round trip](one-round-trip.md).

**Problem.** The whole cycle ran at 0.6 to 0.9 of PostgreSQL's rate, and the lab's process used a third of all CPU.

## Where the time goes

A job is ten ingests, a grant and a result. These are from profiles of `cycle --writers 6000` on 12 cores of a busy machine, where a miss of the cache took about 300 ns.
The floor is an estimate of what a blocking call in Go cannot avoid.

| For each ingest | µs | Floor | Why not lower |
| --- | --- | --- | --- |
| Park the writer and wake it | 6 | 3 | Its stack, goroutine and channel are cold: 6,000 others ran meanwhile |
| Begin: find the table, take a token, make the lease | 2.3 | 1 | The lease is a public message |
| Encode, queue, frame, and match the answer | 3.5 | 1.5 | Three goroutines on three cores touch the call |
| The client's gRPC and system calls | 3.5 | 1.5 | |
| The node decodes, checks and packs | 2.3 | 1.5 | Untrusted bytes must be parsed once, whoever packs them |
| The door, both ways, and the answer | 2.5 | 1 | |
| The leader queues it | 1.3 | 0.7 | |

No line of either profile was over 3%, apart from system calls. Nearly every hot line is the first touch of memory that another core wrote. So removing an instruction gains nothing, and removing
one touch often just moves the miss to the next.

**Why a flush gains little.** It saves the first row and part of the third, which is half of the client's cost. The coordinators do the same work for each file either way, on three replicas, and they are
two thirds to three quarters of all CPU. PostgreSQL writes one row for all of a table's files in a batch, on one server.

**Why jobs started seconds late.** When the CPU is full, every call takes about as long as any other. 600 slots then keep up with 6,000 files in flight, and no more. Flushes have 24,000 in flight, so
they need 2,400 slots or more: with 4,800, start p99 was 0.2 to 0.4 s in place of 1.8 to 2.4, at the same rate. The drain afterwards is as busy as the run, so the backlog costs delay and not rate.

## What was tried

Thousands of jobs/s. Equal settings differed by 10% on one machine and 15% on three, so only the first row is a clear gain.

| Change | Result | |
| --- | --- | --- |
| The lab's writers share 1 client, not 3 or 12 | Three machines: 25.9 against 21.7 to 25.1 and 20.8. With 1,200 writers on one: 9.1 / 12.5 / 13.5 against 8.6 / 10.9 / 11.6 for 12 | The default of `cycle`. It is what the docs tell a program to do, and what the peer's driver does. It is no gain in the product. |
| No gap between frames (f48d00f) | One machine: 19.6 against 17.6. Three: 24.7 / 24.4 against 28.6 / 20.8, and with 1,200 writers 10.3 / 9.3 against 9.7 / 8.7 | Kept, since it is simpler and no slower |
| Commit at the leader from 8 calls a node, not 48 | With 600 writers in a lab of 12 clients, two thirds of commits had been forwarded | Kept |
| Hold a frame until the callers that were just woken have run | 18.7 against 19.6 | Dropped |
| Gaps of 0.5 or 1 ms between a node's responses; frames of at most 32 calls | Within the noise on three machines | Dropped |
| Wait on a `sync.Cond`, and notice an ended context at the next tick | The lab's share of the CPU was 0.60 of the nodes' either way | Dropped. The `select` looked like 12% of the client, but its misses only moved. |
| Bitmaps for the ids of calls, and prefetching in the loops that pass them on (e5398b0, 3817532) | The profile's lines went, and the total did not measurably change | Kept |
| A hot table's entries overlap (8b7afc0) | 26.8 / 29.7 / 28.5 against 24.0 / 28.6 / 28.0, but other tables' commit p99 beside a burst rose from 13 ms to as much as 48 | Dropped |
| Pack results in the client | Not built. The node must still parse them, so it would save about 1 µs of 50, for a second format that strangers can send | |
| Route a slot's results to the leader | Not built. It would triple a worker's streams, and a busy door already claims from its own node's shards | |

## A small listing beside bulk ingests

A listing waits until its replica has applied what was committed before it, which is one or two entries. Counting each run of a bulk ingest as three commands took the median from 34 ms to 15,
and the cheaper apply took it to 6. The p99 is 48 ms, against an aim of 25. The slow listings come in bursts on one replica, about as long and as far apart as its garbage collections.
