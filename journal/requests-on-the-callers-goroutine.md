# Requests on the caller's goroutine

This overturns [the removal of the client's own pool](moving-large-files.md#the-clients-own-pool-of-connections).

## The problem

A job on kilobyte files makes 21 requests. In a profile of `BenchmarkSmallJob`, only 12% of the client's CPU was in reading and writing sockets.
Waking net/http's two goroutines and going to sleep again took about 30%, the SDK's signer 12%, and parsing answers 12%.

## The limit

A bare exchange of 5 kB takes about 25 µs of CPU at both ends together, on a quiet machine. Here the socket calls of a job's eleven requests took 0.2 to 0.4 ms.

## Options

| Option | Outcome |
| --- | --- |
| The earlier pool, with net/http's encoder and the SDK's signer | It saved 5% until the last commit, and was removed for that. It also sent a write again if a used connection gave no answer, which [is not safe](one-write-for-each-name.md). |
| A prototype with its own encoder, signer and parser, and no TLS or proxies | 1.2 to 1.3 times the jobs a second |
| **Its own encoder and signer, with net/http's parser. Bodies of over 64 KiB and proxies use net/http's transport.** | Chosen. A parser of our own would save at most a fifth more, and it is the one part that reads another machine's bytes. |

A test compares 2,000 random signatures with the SDK's. It found that the library which escaped paths changes bytes that are not UTF-8.

net/http notices that a server has closed an idle connection, because a goroutine always waits on it. Here a write first reads the socket without waiting, which is one system call. A read just tries, and takes another connection if it hears nothing.

## What it gains

On a busy machine, `BenchmarkSmallJob` took 0.97 and 1.18 ms of CPU a job in place of 2.7 and 3.2, with 44 kB allocated in place of 142.
Socket calls are now 30% of it, and the parser 20%.

`burst --jobs 12000 --worker-processes 60` alternated on a virtual machine of 32 cores, whose host was busy in the first run.

| | Workers' CPU a job, ms | Writers' and readers' | Jobs/s until the last commit | Until the garbage is gone |
| --- | --- | --- | --- | --- |
| fc3df266 | 4.7 / 3.1 / 3.4 | 4.3 / 3.5 / 3.7 | 692 / 1,125 / 965 | 489 / 770 / 607 |
| 385b142f | 3.0 / 2.7 / 2.8 | 2.9 / 2.7 / 2.7 | 1,044 / 1,083 / 1,092 | 648 / 646 / 629 |

So workers save about a sixth of their CPU, and writers a quarter. **The prototype's gain in jobs a second did not show:** the difference is within the noise.
Clients used 6 of the 32 cores, so they were not the limit. The prototype ran on 8 full cores.

## Garbage after a burst

Garbage is deleted once a link has its condemnation, and links come every 5 s. Only a burst that had lasted 5 s in a shard got a link at its end. Now any does, unless it is a lone job.
That happens at most once in each delete delay, and changes no check.

After a burst of 5 s, with a delay of 1 s, the last garbage went 2.6 s after the last commit. Beyond the delay, two chores rest for up to 0.4 and 0.5 s, and the link and the deletes take the remainder. Shorter rests would cost every idle shard CPU.

`burst --jobs 4000 --worker-processes 4` alternated on eight cores of a busy machine. The last garbage went 3.6 / 4.3 / 5.0 s after the last commit, and without the change 6.0 / 6.3 / 4.1 s. So the wait is shorter, and not gone.
In one more run, of 4.1 s, the last condemnation came about 2.6 s after the last commit. The shards that finished last had asked for their links, and spent the other 1.5 s checking and deleting in a busy `tamp store`. Why condemning took 1.6 s longer than the delay was not traced.

**A wrong guess:** that ten jobs would do as the least burst. The quietest of 24 shards decides when all garbage has gone, and it often has fewer. That run took 6.7 s.
A shard whose last job is a lone one still waits for its next link, which is probably why two other runs took 4.2 s.
