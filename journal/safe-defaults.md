# Safe defaults, and how an upgraded cluster gets them

## The problem

Three wrong answers had the same shape: Tamp let a doubtful call pass, because refusing it would have stopped programs that already ran.

- A range of windows that [may start inside one](bugs/a-range-inside-a-window-left-rows-out.md) was listed, deleted or dropped, with at most a warning.
- A merge's result that [named no inputs](bugs/a-worker-that-gives-no-hash.md) committed.
- Two Iceberg upserts could both insert one key.

Each has an easy fix, which is to refuse. But an upgrade must not stop running workers, readers or appenders.

## The decision

A table and a cluster each have one mark, `safe_defaults`. New ones get it from level 5 on. `tamp upgrade defaults` gives it to the others.

| Rule | Holds if |
| --- | --- |
| A listing is refused if its range may start inside a window | The table is marked |
| Iceberg's requirements are checked | The table is marked |
| A result must give `inputs_hash` | The cluster is marked |
| A deletion or a drop is refused if its range may start inside a window | Always |
| So is a replacement, and one that removes rows needs consent | The cluster is at level 5 |

The hash goes by the cluster because workers are shared. If a new table demanded it, creating one table in an upgraded cluster would send old workers jobs that they can only fail.
Removals do not wait for the mark: a refusal costs their caller a retry, and a wrong one costs rows.

The table's mark is in its spec, so it travels with every copy.

| How a table or a cluster comes to be | Marked? |
| --- | --- |
| Created at level 5 | Yes |
| A cluster's restore, or a clone | As its source was. It stands in for that cluster, with the same workers. |
| An import, or a table's restore | If the source was, or the cluster is. So a marked cluster has no unmarked table, and status need only look at the cluster's mark. |
| An import of a marked table during a rolling upgrade | No. A member of the old release would not know the field. |

The command marks the tables first, then the cluster, and then lists the tables again, in case one was imported meanwhile. So status goes on naming it if it is interrupted.

## Other options

- **Switch at `upgrade finish`.** It needs no second command, but stops readers at a moment that operators choose for other reasons, and there is no dry run.
- **Only the cluster's mark, with new tables told by their ids.** Changing over would be one log entry. But listings work on an immutable image of a table, and the Iceberg catalog on its description, so each would need the cluster's state too. An exported table would lose its mark.
- **One command that marks all of a shard's tables.** It would hold up the shard's loop for every sleeping table. Ordinary alterations, 256 at a time, are batched by the log as it is. In one run, 100,000 empty tables that the fifth release had made took 6.7 s, and the dry run 0.7 s, on one node with four busy cores and its data in memory.

## What is left

The guesses about window lengths, in `rangeguess.go`, `rangerows.go` and `rangedoubt.go`, now serve only listings of unmarked tables. No log needs them.
Deleting them would have turned refusals that the fifth release gives into warnings, until the change-over. They can go when no supported release makes unmarked tables.

The dry run cannot say whether a worker that gives no hash is running, since a poll does not tell.
