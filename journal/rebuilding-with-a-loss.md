# Rebuilding with a loss

## The problem

An [exact rebuild](rebuilding-lost-outputs.md) may guess, because the lost file's digest judges each guess. One with `--accept-data-loss` has no judge, yet it was made in the same way: one merge of all the surviving ancestors.
Patches then added back the rows of files that this set aside, took out the rows of neighbours, and flattened deletions onto that one merge. On the real programs it [kept 52 of 849 surviving rows](bugs/a-part-of-a-merges-record-was-taken-for-all.md), repeated others, and [dropped a row that had a twin](bugs/an-inexact-rebuild-dropped-a-twin.md).

## The design

1. **A record says whether it is whole.** From level 6, each record of a merge that backups have split counts and names all the inputs. A record that was never split is whole. For the others, the trace sets `may_lack_inputs`.
2. **The result is right by the way it is made.** [Each merge is repeated](../tableops/rebuildinexact.go) on what survives of its inputs. A sound input is always read as it is. A lost one is made again exactly if its mark shows that, and otherwise is its own merge's repeat, [less that merge's other outputs](../tableops/rebuildsiblings.go). A deletion is repeated in the job that carried it out.
3. **Nothing is destroyed.** The rebuild pauses the table's deleting before it commits.

The same case now keeps 857 rows: the 849, and 8 more from the backup's file.

## The options

Only the chosen ones were built. The others lost by reasoning.

| Option | Outcome |
| --- | --- |
| Store only a count of inputs and their marks | Built first. The random test then lost a row on its first seed: a deleted input had been the output of a merge whose own inputs a backup kept, and only its name leads there. Names cost about 14 bytes each. |
| Store each output's range of keys, to cut a repeat exactly | That keeps deleted keys in the catalog, which erasure forbids. |
| Keep one merge of all survivors, and subtract by multiset | It cannot tell a row's twin in an unrelated file from the row itself. |
| Repeat each merge in newest-wins tables too, always | If two lost outputs of one merge went to different merges, nothing says which rows went where, and either choice can let an old value win. Such a table falls back on one merge in the order of positions, where a repeated row does no harm. |
| A new kind of held garbage for the ancestors | It needs a level and a command to end it. The pause works at level 5, covers orphans and replays too, and status already reports it. Its price is that the table's other garbage, and so erasure, waits too. |

## What it refuses

- A sibling is gone, so its rows cannot be subtracted, and [a later file has a row that equals one in the result](../tableops/rebuilddoubts.go), or is lost too. Those may be one row or two.
- A downsampling lacked inputs, and another file has some of its outputs' rows.
- In a newest-wins table, the result may hide a newer value, or a sound file has rows that the one merge would leave out.

Of 128 random tables with 20 to 90% of their merged files lost or damaged, 84 were rebuilt exactly and 29 with consent. The other 15 were not mended, mostly because nothing of some file survived.

## Ancestors beyond a forgotten merge

If no input of a merge is kept, its whole record goes. Files that a backup keeps from before that merge are then linked to nothing. [The rebuild](../tableops/rebuildunlinked.go) names them.
It takes none of their rows, and the backup and the pause keep them.

At first it added those that an append-only table had nowhere, since that can repeat no row. That was wrong, and [brought removed and replaced rows back](bugs/a-rebuild-brought-back-rows-that-had-left.md).
To refuse whenever such a file exists would be no better: with hourly backups there nearly always is one, and its rows are mostly in a later file that the rebuild does read.
An exact answer needs the records of the merges between to stay for as long as a backup keeps any ancestor.

From level 6 they do. Such a merge leaves a [bridge](../internal/core/catalog/bridges.go), which is a kept record with no files. The rebuild needed no change, since a bridge reads like a record whose files were all deleted.

| Option | Outcome |
| --- | --- |
| Keep every merge's record until the newest backup ends | By arithmetic, 500 jobs a second for a day's backups are 43 million records. Most of those merges have only new rows. |
| Decide when the garbage is collected, by looking for a kept record that wrote an input | That is exact, and off the commit path. But it needs an index of kept records by token, on disk. |
| A flag on each file that descends from a kept one | It is exact too, and changes the packed form of files. |
| **One position for each table,** above which no run has kept rows | Chosen. A commit compares two numbers. A later file that is moved into an old run makes a needless bridge. |
| Infer the links from positions, and keep no record of plain merges | It needs no bound. But a mistake brings removed rows back, as the first try did. Not built. |

A bridge names only the inputs that may lead to a kept file, and has no offsets. It need last only as long as the newest backup, since the next one names its output.

A table whose every merge rewrites its oldest rows would still leave a bridge for each job. So a table has at most 256 kept records, and 16 more for each kept file. Past that, the rebuild names the backup's files as before.

**What bridges cost.** One for a merge of ten files takes 80 bytes, in the queue of kept records on disk, and it ends with its backup. So the bound is 20 KB for a table, and 1.3 KB for each kept file.
`tamp-lab bench steady` ran for 3 minutes at 10 jobs a second, with a backup every 30 s, once with bridges and once without, on a busy machine. Both ended with a live heap of 20 MiB and a data folder of 17 MiB. That load is too small to show more than that nothing grows fast.
