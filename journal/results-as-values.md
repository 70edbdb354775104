# Results as values

**Decision (stands).** A door sends all its results for a shard side by side in one message, and hears of their commits as two numbers each. An entry reaches the followers through reused buffers.
The client's protocol is unchanged, and the door still packs each record. This gained about 8%, nearly all from the buffers. **The goal of twice PostgreSQL's rate is missed by far.**

## The problem

The cycle ran at 0.7 times the `slice` peer. We estimated that one command for all of a shard's results would save 15 to 20% of the coordinators' CPU, and packing once into reused buffers 10%.
The three coordinators allocated 80 kB in 270 objects for each job, whose records take about 2 kB.

## How it was measured

In turn, runs of one build differed by 15% or more, and four rounds could not tell the first two changes together from nothing. So old and new ran **at once**, each on 16 of 32 cores, and swapped halves each time.
Such pairs mostly agree within 3%. Each is slower than it would be alone, and they share the memory's bandwidth, which may flatter a change that saves copies.

## Each change

These are ratios to the build without it, in `cycle --writers 6000`.

| Change | Jobs/s | Coordinators' CPU for a job | |
| --- | --- | --- | --- |
| Results and verdicts as values, in one `Forward` and one `Report` (f33842e5) | 0.98 / 0.99 / 0.99 / 0.99 / 0.98 / 1.07 | 1.02 / 0.98 / 0.99 / 0.99 / 1.00 / 0.94 | Kept, for its fewer objects |
| Reused buffers for parcels and proposals; one allocation to decode a replica's message; the client's sent calls in pages (b0757f15, f0ca4103) | 1.09 / 1.11 / 1.09 / 1.09 / 1.04 / 1.09 | 0.95 / 0.89 / 0.92 / 0.92 / 0.95 / 0.90 | Kept. A job now allocates about 34 kB. |
| The client packs the record, and the door only verifies it (e963a0a3) | 0.90 / 1.08 / 0.92, in turn on four cores | Reading calls fell from 8.1% to 4.5% | Dropped |
| The second follower gets eight entries at a time (03d186f6), with 300 writers | 1.21 / 0.90 / 1.01, likewise | About 6% less, beside the lab's. 2% less at 500 jobs/s. | Dropped |

The first row's build was the second's with its buffers switched off. It kept a few small parts of that change.

- **Packing in the client only moved the work.** Encoding rose from 3.8% of the client's CPU to 12.4%. That is 14 µs a job, for 11 that the doors saved, and a second format that strangers can send.
- **A lazy second follower** makes each commit wait for two particular disks, in place of the quickest two of three.

The rest had two pairs with 6,000 writers and two with 1,200. Pairs from a minute in which the host was starved are left out.

| Trial | Jobs/s with 6,000 writers | With 1,200 | |
| --- | --- | --- | --- |
| A writer waits on a `sync.Cond` and prefetches its stack, with one watcher for a shared context | 1.01 / 0.99 | 1.05 / 1.00 | Removed in b4406372. [Its misses only move](cost-of-a-call.md), though runs in turn had shown 8%. |
| The door reuses its records of calls | 0.99 | 1.01 | Removed with it |
| The client's frames 0.3 ms apart | 0.96 / 1.02 | 0.98 / 1.02 | The client used 4 to 12% less CPU |
| A short beat of 2 ms; of 0.25 ms | 1.00; 1.03 | 0.96; 1.04 | |
| Waking a loop after 50 µs | 1.01 / 1.04 | 1.00 / 1.06 | |
| No zeros in the log's next file | 1.01 | 0.92 | |
| A heap that grows by 1 GiB between collections | 1.10 | 1.09 | Worth a longer trial. A run of 4 s then hardly collects, and it costs 768 MiB. |

A client also pings only while its calls and their answers do not do that work. That was not timed alone.

**Wrong guesses.** We took the number of objects for the cost, and it was the bytes: an entry was allocated nine times on its way to the followers' logs.
The estimate for one command came from ingests of ten runs each, which also spare nine tokens, nine searches for the cell and nine wakings of a writer. Gathering separate calls spares none of those.

## One call for each shard

We had left this out, on an estimate of 4% at most. It was then built, in 37f39571.
The client gathers all its queued commits for a shard into one call, with one range of tokens. The session admits it once, the door keeps one record of it, and one answer has every verdict.
The leader still judges each result alone, in its table's turn, since each must fail alone and be applied once. These are six pairs, with no store, and every run passed its checks.

| Load | Jobs/s | Coordinators' CPU for a job | The lab's CPU for a job |
| --- | --- | --- | --- |
| 6,000 writers, 5 s | 1.02 / 1.02 / 0.97 / 1.04 / 1.00 / 0.98 | 1.00 / 0.98 / 1.03 / 0.96 / 1.02 / 1.01 | 0.99 / 1.01 / 1.07 / 1.02 / 1.02 / 1.08 |
| Flushes of 200, 4 s | 1.00 / 1.03 / 1.01 / 1.03 / 0.97 / 1.04 | 1.03 / 0.99 / 0.99 / 0.98 / 1.02 / 0.99 | 0.97 / 0.99 / 1.02 / 0.98 / 1.01 / 0.95 |

**It gains nothing, and was taken out.** A frame already shares the system calls, and each file still needs its checks, its verdict and the waking of its writer. The client also copies each commit once more.
One answer would make a table's verdict wait for another's backlog or cold read, too.

So each of the four changes of structure has a figure by itself:

| Change | Estimate | Measured |
| --- | --- | --- |
| One command, range of tokens and answer for a shard | 15 to 20% | Nothing from the client to the door, and nothing from the door to the leader |
| Packing once, and reused buffers | 10% | 9% from the buffers. Packing in the client only moves the work. |
| [Followers do less](from-the-log-on.md#what-did-not-help) | Up to 25% | 2% |
| [Planning leaves the loop](from-the-log-on.md#what-did-not-help) | A third of a busy table's loop | 0 to 10% of that loop, and nothing seen in a real node |

## The result

At 3442ea3c, in three alternating rounds of 7 s on 16 quiet cores. [The manual](../docs/performance.md#the-whole-cycle-metadata-only) has the rates and the method. The stalls are from d36b560e.

| | Goal | With the chain | With no store | 9b995ff, with no store |
| --- | --- | --- | --- | --- |
| Times PostgreSQL's rate, 6,000 writers | 2 | 0.56 / 0.72 / 0.70 | 0.65 / 0.87 / 0.80 | 0.53 / 0.72 / 0.80 |
| 1,200 writers | 2 | 0.73 / 1.07 / 0.97 | | 0.94 / 1.05 / 1.01 |
| Flushes of 200 | 2 | 0.57 / 0.73 / 0.71 | | 0.69 / 0.96 / 0.92 |
| One table, thousands of jobs/s | 40 | 15.5 / 18.0 / 18.9 | | 14.1 / 16.6 / 16.0 |
| Cores at 500 jobs/s, with 600 clients | 0.7 | 2.4 / 1.9 / 1.7 | | 1.8 / 1.7 / 1.8 |
| Stall at a kill, at 80% of the peak, ms | 50 | | 73 / 43 / 88 | |
| At a pause | 420 | | 409 / 381 / 407 | |

The chain costs 13 to 17% of the rate with 6,000 writers. With flushes, this release and its chain are 17 to 24% slower than the last.
The goals for stalls come from runs at 4,300 jobs/s. The earlier release was not run at this rate.

## What separates it from the roofline

With 6,000 writers the cores are 90% busy, so the rate is 14.4 cores over the CPU for a job. Twice the peer is 83,000 jobs/s, which allows **175 µs**. A job takes 420 to 490 with no store, and 480 to 560 with the chain.
The parts below are a profile's shares of 470 and 560, which it took at d36b560e.

| Part | µs a job | What would remove it |
| --- | --- | --- |
| The lab and its client. A third is parking and waking ten writers. | 155 | Fewer blocking calls. With flushes it is 80. |
| Applying on three replicas, and their snapshots | 105 | [See here](from-the-log-on.md) |
| gRPC, sockets and waking threads | 60 | Fewer frames and hand-offs |
| Checking and answering calls, and the door | 45 | |
| Raft and peers' messages; the log | 25; 25 | With 1,200 writers, 3 shards in place of 24 took a quarter less CPU |
| Queueing, planning and cutting; Go's collector; listings and the rest | 20; 20; 15 | |
| The chain: compressing links, reading them back, the ballast, and remembering ingests | 85 | The ballast is written only as it grows, so long runs should pay less |

The load's own process takes nearly all of the 175 µs. So on shared cores, with one file to each blocking call, no change to the coordinators alone can reach the goal: with free ones it would just be met.

At 500 jobs/s, about 30% of the CPU is the clients' connections, 27% peers' messages for 2,100 entries and 1,000 listings a second, 16% the loops and 10% the log. The first alone is 0.6 of a core.
We expected a beat of 20 ms (07ac8b83), in place of 10, to save a fifth by making fewer entries. In six pairs of 5 s, with the chain, the ratios of cores were 1.02 / 0.84 / 1.00 / 1.11 / 1.03 / 1.01, and commit p99 rose from 15 to 19 ms to 26 to 44.
It was dropped. Clients' calls, pings and listings cost the same at any beat, and system calls alone are 23% of the profile. The goal of 0.7 cores needs a cheaper transport than gRPC, or fewer clients.
