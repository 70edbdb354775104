# A large entry held up a slow link

**Found by** a model, on real processes with narrowed links between members, as what remained after [the client's fix](a-large-commit-choked-one-door-after-another.md).

**How it shows.** The real transport sent an entry of 1.7 MB over a simulated link, and small messages of another shard every 50 ms:

| Mbit/s | Longest gap in the other shard's entries | In its heartbeats |
| --- | --- | --- |
| 10 | 1.4 s | 0.1 s |
| 1.5 | 9.1 s | 0.1 s |
| 1.2 | 11.4 s | 0.4 s |
| 1 | 13.7 s | 2.7 s |
| 0.6 | 22.8 s | 12 s |

So it is not only the commit's own shard that waits, as the limits had said, and elections begin at twice the rate that they gave.

**Cause.** All shards share one ordered stream to each peer. Heartbeats have another, but go behind the entries once those have been late for 10 s, so that a leader with bad links loses its place to one with good links. It cannot tell that all links are as bad.

**Fix.** A link has two tracks, which take turns piece by piece. A message of over 64 KiB takes the second, and its shard's later ones follow it there.
A second connection would also pass what the kernel holds, but would reorder a shard's messages, which costs resends on fast links too.
Heartbeats now go behind the entries only if the backlog has not shrunk by a quarter in those 10 s. Never holding them back would let a leader with bad links keep its shards.

The gaps are now 0.15 s for the other shard's entries at 10 Mbit/s, and 0.15 s for heartbeats at 1 Mbit/s. The test's link has no buffer, and a real one adds the time of what its buffers hold.

The commit's own shard still waits, since its log is ordered. That is [a stated limit](../../docs/limits.md#what-the-time-bounds-need).

**Tests.** `TestALargeEntryHoldsUpNoOtherShardAndCausesNoElection`, `TestEachShardsMessagesArriveInOrderWhateverPassesThem`.
