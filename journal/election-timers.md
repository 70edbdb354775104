# Our own election timers

**Decision, which stands.** Tamp times elections itself and calls Raft's `Campaign`, so that a seed replays exactly and a deaf leader resigns promptly.

Since then the followers of a known leader [campaign in turn](the-cycle-on-three-machines.md#failover), and only a member with no leader draws its timeout.

Times are simulated: 2 ms round trip, 2 ms syncs, 100 seeds each, from the fault until the next leader can propose.

## Seeding

etcd's Raft draws its election jitter from `crypto/rand`, and the simulator needs exact replay.

| Option | Verdict |
| --- | --- |
| `cryptotest.SetGlobalRandom` | Process-wide, so seeds cannot run in parallel, and only in tests |
| Fork the library, or set its private field | Has to be redone at each upgrade |
| Never tick followers, and call `Campaign` | A follower would never end its leader's lease, and would ignore every candidate |
| `TickQuiesced` for followers, and `Campaign` from our timer | Chosen |

`TickQuiesced` only adds one to the counter that the lease reads. PreVote and CheckQuorum are unchanged, the library's random number is never
consulted, and `TestASeedReplaysExactly` compares a hash over the messages of two runs. If a release removes the method, the build fails.

Owning the timer also lets a failed pre-vote retry in 75 to 150 ms, since it disturbs nobody, and lets the timeout stretch when syncs are slow.

## A leader that can send but not hear

Its heartbeats keep the followers quiet while it commits nothing. CheckQuorum looks at fixed 300 ms windows, so it needs up to two, and
the followers then start a whole timeout of their own.

| Three members | Median | p90 | Longest |
| --- | --- | --- | --- |
| CheckQuorum alone | 763 ms | 963 ms | 1,170 ms |
| Also a sliding 400 ms window, and a Resign message | 442 ms | 513 ms | 904 ms |
| For comparison, a leader that dies | 366 ms | 457 ms | 496 ms |

With five members the medians were 726 ms and 410 ms. The first row is a two-line change, run once and not committed.

The target of 300 to 600 ms holds at p90 for each kind of failure, and not for every election. Two of the eight cases had a longest election above it: 904 ms
here, and 682 ms for a dead leader of five. We did not trace those two runs; a split vote is the likely cause.
