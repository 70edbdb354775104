# A leader with stuck entries kept its place

**Found by** a model that put proxies between real processes, to test [the heartbeats' own connection](a-large-entry-on-a-slow-link-silenced-its-leader.md). No release has the bug.

**How it showed.** The leader's connections lost every write over 1,400 bytes, as on a path with the wrong MTU. Its shard committed nothing for as long as that lasted, though the other two members were sound. On links of 100 kbit/s it stopped for several seconds or more.

**Cause.** Heartbeats are small, and passed on their own connection. They were to wait behind entries that had been late for 10 s, but the silent connection was replaced each second, which began that count again.

**Fix.** Heartbeats wait behind the entries once that connection has had no receipt for two pings, which is 200 to 400 ms. It is replaced 800 ms later, so the followers have time to elect.
Every parcel over 32 KiB now goes in pieces, so that a connection that is only slow keeps earning receipts. The shard stops for 0.6 s under either fault.

**Cost.** One more copy on each side for parcels of 32 to 256 KiB, not measured. On links under about 600 kbit/s a large entry causes an election. On faster ones, a leader keeps its place until its entries have been late for 10 s on end.

**Test.** `TestHeartbeatsWaitBehindStuckEntriesForLongEnoughToElect`.
