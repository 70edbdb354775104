# One balancer, fed by every member's report

**Decision (stands).** Every member broadcasts its load once a second, and the member that leads shard 0 asks leaders to hand over. Load is counted in commands a second.
A member's speed is not modelled: it loses weight while its ticks are late, and regains it slowly.

## The problem

Each shard went back to a fixed member every 5 s. So a slow machine kept its shards, and so did the member on which the hot tables fell. The first release's *relief* had
doors pick successors while leaders pulled shards back, and it was removed with the rounds.

## Options

| Who decides | Judgement |
| --- | --- |
| Each leader, from the doors' pings | It needs no new message. But all leaders see the same idle member at once, and rush it. |
| A chore that polls the members' status | The simulator could not run it, and its memory of what it moved would go with each change of its host. |
| Every member hears all, and one decides | **Chosen.** It costs a small message a second for each pair. The next decider has the same history, and any member can answer for it. |

| How a slow member is known | Judgement |
| --- | --- |
| Its use of the CPU | A machine that is short of CPU uses *less*. One of ours lost 40% to its neighbours, and looked half idle. |
| Time for each command | It depends on the size of the batches, which differs between shards and grows with the load. |
| How late its ticks are, against the other members' | **Chosen.** It is the delay that a command meets, whatever causes it. It says nothing until the member is nearly full, and until then nothing needs doing. |

The first two were argued, not built.

## Measured

Three machines of 8 cores, at 60% of that cluster's own peak on `cycle` ([the method](scaling-to-24.md#method)), for 54 s. One machine was slowed from the 8th second on. Each line is one run.

| What happened | Slowest start | Leaders moved |
| --- | --- | --- |
| It ran for 25 ms in every 50 | 253 ms; 321 ms | 12; 11 |
| The same, with the balancer paused | 844 ms | 0 |
| It lost half of its cores | 348 ms | 7 |
| Eight busy loops ran beside it | 1,571 ms, and under 500 ms from 8 s after they began | 11 |
| Nothing was slowed, but two tables had a quarter of the load, and others took over every 18 s | 213 ms | 6 |

The target was starts under 1 s within 30 s. The cluster meets that at this load even when paused, if narrowly, since batches grow when a node is slow.

**Clients must move too.** At first a slow member only gave up its leaders. In one run of two, the clients at its door still saw starts of 1.4 to 1.8 s, as late as 34 s in.
Now a member that is short of CPU while it leads nothing sends its clients elsewhere, and the line for being short is 6 ms, not 8. The table is with both changes.

## Against flapping

- A move must leave its target below what its source had, by a margin. So with steady loads no move can be undone by another.
- Leading a shard counts as 5,000 commands a second. At 500 jobs/s that evens out the numbers of leaders, and ignores the skew.
- Weight falls in 10 s and returns in 4 minutes, and only while the member is well under the line at which it fell. A member that stays slow therefore settles.

**Wrong guess.** A moved shard first stayed put for 30 s, whatever happened. After a few restarts in a row the members led 7, 16 and 1 shards, and status saw nothing to move.
Now it is only kept from going back.

## Beside a large heap

In a run of 30 minutes at the design tier, with a heap of 12 GB, the balancer made 146 moves. [The fix](bugs/balancer-flaps-beside-a-large-heap.md) has been tried on a model only.
