# A restart replayed a whole purge

**Found by** a model that restarted real processes under load.

**How it showed.** All members were killed after 700 parts of a purge of 360,000 files. The shard answered 39 s after they were started again.

**Cause.** A heavy entry counted towards the next snapshot as 64 KiB of log, whether it took 1 ms or 100 ms. So a thousand of them could wait to be replayed.

**Fix.** It counts in proportion to its work, so a replay takes about as long as that of an ordinary log. With [cheaper parts](a-purge-with-long-keys-stalled-its-shard.md), the shard answered after 1.3 s.

**Cost.** A shard that is kept busy by such entries saves a snapshot every few seconds, as one that is kept busy by ordinary entries does.

**Test.** `TestTheHeavierTheEntriesTheSoonerASnapshot`.
