# Tables share slots by time

**Decision, which stands:** each table has a virtual finish time, and the lowest gets the next slot, whichever shard it is in. This overturns the turns at
slots of [tables take turns](table-turns.md). The batcher's turns stay.

## The problem

Turns share grants, and not slots. A table whose jobs take 4 s then holds almost every slot beside one whose jobs take 0.15 s.

## Options

| Order by | 100 short jobs beside long ones, 8 slots | A live table beside 40 backfills, 4 slots: peak runs |
| --- | --- | --- |
| Turns (c839efa) | 48.6 s | not run |
| Slot time lately used | Not built. It looks only back, so each of 40 new tables gets a long job first. | |
| Finish time, with a table's first job taken to be free | 4.4 to 5.6 s | 429 |
| The same, with a first job taken to be like the shard's others | 6.1 s | 207 |
| The same, less for a table with little work | 5.1 to 5.8 s | 65 on 3 shards; 230 to 438 on 24 |
| The same, with doors telling shards how long jobs take elsewhere | 4.5 to 6.9 s | 41 to 51 in seven runs, and 130 in one |
| **The same, with one job of slack on joining, and a clock that never goes back** | 4.2 to 6.3 s | 41 to 55 in eight runs |

Alone, the short jobs take 2.1 s, and a long job takes up to 6 s. The live table gets 60 runs in that time, and needs most of its 41st share of the slots.
The first row is from a script of the same shape, and the rest from `tamp-lab bench policy --streams short-jobs,short-jobs-apart,live-table`, on 1, 3 and 24 shards.

## What we learned

The queue itself was easy. Every miss came from tables that had not yet finished a job, which after a change of leader is all of them. A model had not shown this,
since there the live table had run for five minutes first, and all shards read one clock.

Shards compare clocks without agreeing on one. A claim carries the latest clock among its door's offers, and a shard that is further behind adds the difference to all its tags.
Doors keep no state for it.

The comparison between shards is skipped above 5,000 short jobs a second, and at a crowded door. There the leaders are what is scarce, and [steering](where-claims-go.md) matters more.

Within a table, the deepest cell was to have every other turn. That protects a live cell only once it is deeper than the backfilled ones, so the cell that last filled a block has a turn too.
