# An ingest in one round trip, and what the client does about waiting

**Decision.** The Go client begins ingests from blocks of tokens and from what it remembers of tables, which one epoch for each shard keeps current. A busy client
commits at the leaders. Waiting writers wait in the client, and a door rations tokens while its leaders are short of CPU. That stands. The 1 ms between frames [was removed](cost-of-a-call.md),
and the ration [is now a queue](crowds-at-the-door.md).

**Problem.** With one file for each ingest, a job was ten `BeginIngest` calls, ten commits, a poll and a result. Half of the log's commands only handed out a number.

## Keeping a client's memory current

| Option | |
| --- | --- |
| Let a table's spec expire | A slow client would ask again for most of its ingests. |
| The leader tells each holder of a block which table changed | The leader must track holders, and news that is lost must be repeated. |
| **One number for each shard, in every report** | A lost report is mended by the next. A change makes clients forget the whole shard, and they then fall back to two round trips. |

The catalog judges every commit, so stale memory costs a late verdict and nothing else. Blocks outlive a change of epoch unless the store or the incarnation changed. Dropping them too would strand
thousands of tokens at each change. A table that is held back needs no news: its commits' verdicts tell their writers to ask again.

A flush is the same commits in one frame, with one wake-up. Its first version began its ingests one after another, so each table that was new to the client cost a round trip,
and the p99 of a flush was 0.7 to 1 s. `BeginIngests` lets them share one.

## Pacing

The old client held a frame until it added an eighth to the calls in flight, for up to 10 ms. That is gone. With no wait at all, a fifth of a client's CPU went to writing small frames.
Thousands of jobs/s in `cycle --shards 24`, on 16 quiet cores with the data in memory, in three rounds (the first was slower for all):

| | 6,000 writers | 1,200 writers |
| --- | --- | --- |
| No wait | 18.4 / 24.0 / 26.7 | 14.8 / 17.9 / 17.2 |
| **The client's frames 1 ms apart, from 16 calls in flight** | 23.6 / 27.6 / 30.4 | 15.8 / 17.6 / 17.3 |
| The door's answers on a 1 ms beat | 21.4 / 25.5 / 24.8 | 14.8 / 17.0 / 16.1 |
| The same on a 2 ms beat | 21.0 / 25.5 / 27.5 | 14.3 / 16.7 / 15.4 |
| Both 1 ms waits | 24.4 / 29.5 / 28.5 | 15.0 / 16.1 / 15.9 |

We expected pacing the answers to help most, since small responses wake writers a few at a time. It did not, and was not kept. The variants always ran in this order, which may flatter the later ones.

## Committing at the leader (726c8c4)

A further session to each node takes the commits of the shards that it says it leads. No address is learned, so the client still talks only to those that it was given.

| Thousands of jobs/s | Forwarded | At the leader |
| --- | --- | --- |
| One machine, 16 cores, 6,000 writers | 20.0 / 23.6 / 24.9 | 22.5 / 24.5 / 25.0 |
| Three machines of 8 cores, real syncs, 6,000 writers on two more | 13.5 / 17.4 / 16.1 | 15.5 / 17.4 / 17.8 |
| The same with flushes of 200, once | 17.7 | 19.0 |
| The same with 1,200 writers, once | 5.0 | 2.4 |

That is about a tenth on separate machines, where a skeleton program had gained a quarter. Those runs were bound by latency: the nodes used 3.5 cores each, and the log spent nine tenths of its
time in syncs of 5 ms. With the data in memory the rate was 26,000. The last row is unexplained: its nodes were nearly idle, as if a disk had stalled, and it was not repeated.

## A crowd of writers

The test is 900,000 writers in 50 clients, beside 3,000 slots, on coordinators of one core. The first release kept 3 to 13% of the jobs/s that 10,000 writers get, and lost its leaders.
These are single runs on different machines, except that the second row is of three and the third of two. Each gives its last 10 or 20 s.

| Step | Jobs/s with 900,000, once all have joined | With 10,000 | Commit p99 of jobs |
| --- | --- | --- | --- |
| One call for each throttled table or shard, paced retries; 3 shards | 8,400 to 12,500 | 13,000 | 0.6 to 1.5 s |
| The same with 24 shards | 2,200 to 2,800 | 7,700 to 10,700 | 2.6 to 9 s, with elections |
| The door refuses while 1,024 commands wait at starved leaders | 2,300 to 3,600 | 9,100 | 2.2 to 5.7 s |
| **It rations tokens for 2 s after that** | 8,400 to 9,700 | 9,300 to 11,400 | 0.6 to 1.0 s, and no election |

Each leader bounds its own queue, and 24 such bounds on one core are seconds of work. Refusing by the queue's length alone failed because a block is credit: its ingests arrive after the
queue has looked short. The door goes by late ticks and not by slow answers, so that a slow disk, which wants more in flight, is never rationed.
For clients that do not hold their own writers back, a node spreads each session's retries 5 ms apart. With the first release's client, 900,000 writers then got 10,800 jobs/s at a p99 of 0.7 s, with no election.

A context that thousands of goroutines share gets 64 copies of its `Done` channel. We took that gain from the skeleton, and did not measure it again.

## A listing beside bulk ingests

A listing must wait until its replica has applied all that is committed. Sixteen commits of 1,000 small runs fitted one entry, which took about 100 ms to apply. An entry now counts runs as it does commands.
In a trial that cut entries to about that size, the median listing went from 63 to 70 ms to 30 to 36, and its p99 from 184 to 213 ms to 88 to 105. The shipped rule gave 39 and 133 ms on three machines.
The aim of 25 ms is missed. Such writers keep the shard's core busy on every replica, so only slowing them would reach it.
With [the cheaper apply](apply-and-cache-misses.md), four runs on one busy machine gave medians of 7 to 16 ms and p99s of 36 to 70, at 195,000 to 379,000 files a second.
