# Starved nodes delayed results

**Found by** a model, in `tamp-lab bench cycle --rate 500 --listings 0`, while three coordinators shared one core with twelve busy loops for 14 s.

**How it shows.** They get a quarter of a core in all. Commits take up to 11 s, which breaks promise 8, and in the worst runs under 30 jobs a second finish.

**Where the time goes.** The CPU profile is flat. On one core Go runs one thread, and in a trace the goroutines that read clients' connections waited 190 ms on average for their turn. So fixed timeouts pass though nothing has failed:

- A door misses its leaders' echoes and says "elsewhere". Clients move to one that is ready for a moment, lose the answers that were on their way, and send everything again. This seems to matter most.
- Meanwhile they poll the other nodes' status, which takes a turn of every shard. Calls' handlers had about 30% of one node's trace.
- Members depose each other, and the balancer moves leads among them. Terms rose by up to 47 among 24 shards, but one of the worst runs had only 3.
- The door whose figures were read had rationed nothing. That begins at 1,024 commands, and an ingest whose token came in a block is a result already.

**Attempts.** The machine was busy with other work, so the ranges are wide.

| Change | Runs | Jobs/s: median, range | Slowest commit, s |
| --- | --- | --- | --- |
| None | 12 | 128, 26 to 255 | 2.2 to 11.2 |
| Clients poll a status of two flags, at half the cost | 11 | 66, 26 to 252 | 2.3 to 12.1 |
| That, and a node's tick yields to waiting goroutines | 13 | 139, 42 to 317 | 1.9 to 6.2 |
| Clients stay for 2 s or more after two quick moves | 8 | 90, 33 to 239 | 2.4 to 8.5 |
| Clients never move for "elsewhere" | 4 | 188, 160 to 291 | 1.9 to 3.2 |
| That, the yield, and no handovers by the balancer | 4 | 200, 117 to 247 | 1.4 to 4.6 |
| `GOMAXPROCS=6`, which got them half a core | 1 | 481 | 0.9 |

Never moving would strand a client at a door that is cut off, and more threads only take a larger share from the neighbours.

**Fix.** Each rule acts only if the alternative is as slow.

- Doors tell the leaders how late their echoes are, and leaders pass on the best. A door says "elsewhere" only well beyond that.
- Two members that have both missed turns bear each other's silence for a second more. One that is on time gives no slack.
- A client that two doors in a row have sent away stays for 2 s or more at the third.

Three alternating runs each, of a later and quicker program than above, on a busy machine. The three rules were not timed apart.

| Jobs/s offered | Slowest commit before, s | After |
| --- | --- | --- |
| 500 | 3.0, 4.0, 3.0 | 1.9, 1.8, 1.1 |
| 2,000 | 3.0, 3.3, 3.2 | 2.4, 2.5, 4.1 |

So there is no clear gain at the higher load. Either way some 300 jobs a second finish, and an ingest takes up to 16 s.

**Cost.** A leader that hangs while all are starved is replaced a second later.

**Tests.** `TestAResultIsNotMovedFromOneStarvedDoorToTheNext`, `TestMembersThatAreAllStarvedDoNotDeposeEachOther`, `TestLateEchoesSendClientsElsewhereOnlyIfAnotherDoorsAreEarlier`.

## Why a starved cluster acknowledged nothing for 30 s

A model saw that under the race detector, at 20 runnable threads for each core, and suspected elections that kept restarting. Another reproduced it without the detector, at 219536b0.
Three coordinators shared one core with four busy loops, at various nice values, under `tamp-lab bench cycle --rate 50 --listings 0` for 45 s. Each figure is of one run, on a busy machine.

| Cores that the three got together | Jobs in each 5 s | The same, if clients never leave a node | Highest term |
| --- | --- | --- | --- |
| 0.017 | None for 30 s | Not run | 3 |
| 0.04 | None for 30 s, in two runs | 0 to 4 | 2 and 6; 1 where clients stayed |
| 0.07 | 0 to 46 | 7 to 37 | 1; 3 where clients stayed |
| 0.11 | 18 to 94 | Not run | 1 |

**The cause is upkeep.** Three idle coordinators use about 0.05 cores, for the ticks and heartbeats of 24 shards. With less than that, nothing is left for calls. The race detector makes that upkeep several times dearer.

**Two wrong guesses.** Elections did not keep restarting: most shards had one at most. And clients do go round the nodes, since they give a new stream only 750 ms, but clients that never left did hardly better.
Freezing each coordinator for 1 to 2 s at a time, with 50 ms in between, showed the same: one election for each shard at most, and 10 to 25 s with hardly a job even if clients stayed. A commit needs four turns of three processes, one after another.

No fix was built. It would take heartbeats that slow down with the machine, or one for all of a member's shards.
