# Many walks over tables at once stalled every shard

**Found by** a model. 500 followers of 1,000 tables each started together, and other tables' commits took up to 4 s on a busy machine, and 0.8 s on a quiet one. Followers that did not read also held about 25 MB each, which no limit counted.

**Cause.** A shard ran all the reads that were ready in one turn. The limit for slow readers counted only the parts that were being sent, and not the pages of tables behind them.

**Fix.** Walks wait in a queue with a bounded share of the time, and a follower's pages are shorter and are counted. [Walks over tables](../walks-over-tables.md) has the design and the figures.

**Tests.** `TestACommitPassesACrowdOfWalks`, `TestWaitingWalksLeaveMostOfTheProcessors`, `TestALaterReadBeginsAgainIfTheStateIsReplaced`, `TestARoundOfManyCursorsTakesManyVisits` and `TestFollowersThatDoNotReadCountWithTheirPages`.

**Cost.** A follower's first listing takes a round trip to a shard's leader for each 128 of its tables there, where it took one for each 512. Followers of many tables that read very slowly are ended sooner.
