# Links between members, and how a wiped node finds its way back

**Decision, which stands.** Members ping over their own streams and drop a connection that gives no receipt, since gRPC's keepalive is too slow for a failover.

## Noticing a dead connection

**Problem.** Failover has a budget of about a second, but a grpc-go client pings at most every 10 s, and a connection whose packets vanish gives no error.
After a cut heals, TCP's backed-off retransmissions can keep it silent for longer still.

**Options.** gRPC keepalive is too slow. `TCP_USER_TIMEOUT` is Linux-only, and sees nothing when a proxy or a paused process's kernel keeps acknowledging.
A heartbeat from the receiver misses a cut in the direction that matters. So the sender pings every 200 ms, the receiver answers arrivals with a receipt at most
every 100 ms, and five pings with no receipt end the whole connection. Each attempt uses a new `ClientConn`, so the backoff (10 to 200 ms) is ours, and a peer
that connects to us cuts it short. These were argued, not measured against each other.

**Numbers.** One message crosses loopback in 49 µs, and a burst of 1,000 small ones in 0.52 ms, because whatever waits rides one parcel (`BenchmarkOneWay`).
In a follower's profile at 35,000 jobs/s, receiving from peers took 3.6% of the CPU and applying took 67%, so we stopped there.

**The price.** A link that cannot move its largest message within a second is dropped again and again: 1 MiB needs about 9 Mbit/s.

**A surprise.** Closing a `ClientConn` fails its calls as `Canceled`, which a client does not retry. The black-hole test showed it. Relayed reads now get `Unavailable`.

## Ending the streams of an earlier boot

Boot ids are random, so a receiver cannot tell which of two streams is newer, and a dead process's connection can be accepted after its successor's.
We keep no ids at all. A member's new stream ends its earlier one, and a sender says nothing until its first receipt. A dead process never gets that receipt,
so its late stream costs one redial and delivers nothing. The replica also refuses superseded lives, so safety does not rest on this.

## Joining

**Problem.** A wiped node should come back with no more than its name and a peer's address, and those flags should be safe to leave in a service file.

**Rejected: let peers push the genesis** to whatever answers at a member's address. That needs no flags, but one stale address then makes a second copy of a member.

**Wrong guess: treat init, joining and a set-aside disk alike**, as an empty disk. Then a group that has lost every disk starts again, empty, in silence.
So init marks the disk, and joining does not.

That opened a race: with `--join` always set, a node could fetch the genesis from a peer just before init reached it, and miss its mark. A timer would only narrow it.
A peer now vouches for a member only once a shard that they share has started, which needs an answer from every member, which comes only after init.
