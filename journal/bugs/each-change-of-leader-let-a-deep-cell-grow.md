# Each change of leader let a deep cell grow

**Found by** a model, as it built [the bound on deep cells](../deep-cells.md).

**How it showed.** A writer offered 500 runs a second to a cell whose one slot merged 100. Under one leader the cell settled at 375 runs. With a new leader every 4 s, it had 19,094 after two minutes.

**Cause.** Only the leader knows which runs slow the writers, so a new one excused all that it found. It also gave the cell a burst's second of grace, and for up to a second it had heard of no workers, and so slowed nobody.

**Fix.** A new leader reads when the cell's runs arrived, and excuses just enough for the cell to be written at half that rate. Such a cell has no grace. Doors tell a new leader of their workers in their first message.

| Option | Outcome |
| --- | --- |
| Excuse nothing | Not built. After an outage of the workers and a restart, every writer would get one ingest in 10 s until its cell had had several jobs. |
| Leave three targets unexcused | Not built. That allows 16 runs a second, so a cell whose workers merge fewer still grows at each change. |
| Log the count | Not built. It needs a level, and an entry for something that is only advice. |
| Go on at the last rate | With no job at all, 30 leaders took a cell to 1,926 runs, against 1,043 under one. The runs that each leader lets in set the next one's rate. |
| **Go on at half the last rate** | 1,491 runs there. With the one slot, 374 against 375. In the simulator, eleven leaders took a cell to 129 to 178 runs, against 712 to 767 before. |

**Cost.** If the leader changes while a cell is deep from an outage of the workers, its writers are slowed to half their pace until the cell's next job. Each new leader still admits the few ingests that reach it before it has read the cell, about 15 in that test.

**Tests.** `TestChangesOfLeaderDoNotLetADeepCellGrow`, `TestANewLeaderDoesNotStopAWriterForAnOutageOfTheWorkers`, `TestANewLeaderHearsOfTheWorkersAtOnce` and `TestACellStaysBoundedThroughChangesOfLeader`.
