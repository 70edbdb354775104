# Moving seats

**Decision, which stands.** Raft's ids are fixed seats, and members take turns at holding them. A handover continues the old holder's generation, like a restart with an intact disk at another address.
Whenever it cannot, the new holder recovers the seat through the ordinary boot census. The placement is decided in shard 0, gossiped, and kept on every member's disk.
[The protocol](../internal/core/replica/README.md#moving-a-seat) has the steps.

## The problem

Members were fixed at init, so the only way to grow was to export and import. The boot census assumes a fixed group: it is safe because it hears from *all* the others, and Raft's own
reconfiguration would make "all" depend on a log that the recovering member may have lost.

## How a seat changes hands

| Option | For and against |
| --- | --- |
| Raft's joint consensus, with learners | The usual way. Every proof of the census, the barrier and the override would have to be redone for a changing group. Not built. |
| Copy ahead, then recover through the census, with no handover | No new proof at all. But from the first Hello until the census ends, the group needs *both* other members. One failure then stops the shard until that member returns, and a group of one cannot move. Kept as the fallback. |
| A handover as a third proof, with generations ordered by epoch first | The first design. See below. Not built. |
| **A handover that keeps the generation and its nonce, and raises only the epoch** | Chosen. |

Ordering by epoch first fails on paper, in two ways.

- The old holder grants its state, its disk is then rolled back, and it recovers by a census and acknowledges more entries. The delayed grant arrives. The new holder's later epoch outranks that recovery, and it lacks those entries.
- The new holder recovers by a census while the old one is cut off, acknowledges entries, and loses its disk. The old one, which has never stopped, grants its stale state to the next request.

Closing those takes a mode for each epoch, and replies from a majority before a handover may start. With the epoch *last* in the order, any census supersedes every handover before it, so both
cases are the ones that the census already handles: an old machine that comes back. Safety then rests only on passing a generation on once, and not on the placement at all.
So a cancelled move is just another move, back to the old holder, and needs no agreement with it.

The epoch is still needed for progress. Without it, a former holder that boots from an old disk begins a recovery and unseats the rightful one. Peers ignore a lower epoch, which is as safe as losing a message.

## Where the placement is kept

The plan was one record with the settings, copied to every shard. But a member needs the placement before it can reach any shard, so it must be gossiped and stored in the member file anyway, and copies in other shards would add nothing.
It is a record of its own in shard 0, which takes the first proposal for each version. Proposals are made from the members' copies, so versions do not go back in an override.

## The layout

Seats are dealt to the least crowded zone, then to the member with the fewest, with ties to the first member. The same groups therefore recur: 9 members make three groups of 3, and with 3 replicas and no zones no member has more than 4 companions.
Members then trade places for as long as that saves a move. Growing from 3 to 9 moves 48 seats and replacing one of 9 moves 8, which are the least possible. Going from 6 to 5 moves 21, where 12 would do if companions did not count.

## Evidence

**Under load.** Nine servers and two generators, each a machine with 8 cores. The cluster has default settings and no store. Each generator runs
`tamp-lab bench cycle --cluster A,B,C --rate R --writers 3000 --listings 100 --window 5s` over 4,000 tables, and knows only the first three addresses. Meanwhile `tamp node add` adds six
members, and later `tamp node remove` removes them. Three members do about 25,100 jobs/s flat out. Each row is one run, and each run's final listings were verified.

| Jobs/s offered | Files/s | 3 to 9 | 9 to 3 | Slowest commit | Attempts redone |
| --- | --- | --- | --- | --- | --- |
| 20,000 | 180,000 | 16 s | 26 s | 147 ms | 0 |
| 20,000 | 180,000 | 13 s | 23 s | 196 ms | 0 |
| 24,000 | 215,000 | 16 s | 24 s | 225 ms | 0 |

In the last run three members barely keep up, and jobs start up to 1.3 s late while there are only three.

**Power cuts.** A script grew the cluster to nine and shrank it to three, eight times over, with 768 seats moved, under `tamp-lab chaos --cluster A,B,C --crowd --rate 500 --duration 200s`.
Seven of the machines lost power 35 times in all, with their unsynced writes and markers. The checker found no violation among 1,009,847 acknowledged results. That mode does not check time bounds. The longest stall was 728 ms.

**Faults on one machine.** `tamp-lab chaos --resize --rate 100`, for 3 or 4 minutes with 99 to 127 faults, found no violation in one run each with 3 members, 6 members, 5 replicas and TLS.
Before their fixes, the first of these seeds showed late starts that came from dispatch, and the last the deadlock below.

**Simulation.** Every fourth seed of the simulator moves seats. 14,000 such seeds made 26,589 handovers, 2,737 recoveries of a moved seat by census and 340 cancelled moves. The few seeds that failed did so through mistakes in the simulator, since fixed.
Two planted bugs show that the replica's fault test can see this kind of loss: granting a generation twice is caught in 1,942 of 2,000 seeds, and a request that outlives a rollback in 1,923.
The simulator never moves seats during an upgrade.

## What failed

The replica's fault test cancels and redirects moves at any moment, which the real mover never does. It found no loss, but three ways to get stuck.

- A former holder, rolled back to an earlier epoch of its own, was ignored by its peers for ever, while the new holder waited for it. It now takes their word for its epoch.
- A delayed reply to an earlier request sent a group of one into a census that could never end. Replies now name their request.
- Two replicas each went on writing to the other's former holder. One that has no leader now announces itself to every claimant.

`chaos --resize --tls --seed 1357867601` found a deadlock. A member died while another seat of its shard was moving. The handover waited for all three replicas, and the dead member's seat for the handover, so its
removal never ended. The simulator had missed it, because its dead members return after 9 s. The mover now cancels such a handover, and plans again.

A client that learns of new members had no reason to leave its own, so new members served only new or busy clients. It now moves with the chance that evens them out.
The lab's clients keep to the order that they were given, so the runs above do not show this: their workers stayed at the three old members.

## Limits

- A seat that falls back on the census counts as one lost disk until it has recovered. That takes a reboot or a lost disk at one of its two holders in the middle of a move, or 2 s of silence from the old one.
- In a group of one, a holder that loses its disk between the grant and the start leaves the shard waiting for an override.
- An override that forgets an added member, while every member that knew of it is down, can give its id to another. The forgotten one must then be emptied and added again.
