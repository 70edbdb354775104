# A large entry holds up a slow link (open)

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

**No fix was built.** These were weighed, from reading:

- Letting other shards pass between the pieces of a parcel needs a change to the peers' protocol. The commit's own shard would still wait, since its log is ordered. To spare that too, a large result would have to be copied before it is logged, which changes what a majority's sync means.
- Never holding heartbeats back would end these elections. But one leader with bad links would then keep its shards for ever, which is the likelier fault.

Only the commit's own time on the wire is [a physical limit](../../docs/limits.md#what-the-time-bounds-need).

**Tests.** `TestKnownBugOtherEntriesWaitBehindALargeOneOnASlowLink` and `TestKnownBugALargeEntryOnAVerySlowLinkCausesAnElection`. `TestHeartbeatsPassALargeEntryAtTenMegabits` is their control.
