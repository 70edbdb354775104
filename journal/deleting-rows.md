# Deleting rows

## The problem

Only a client's `replace` could take a row out of a Parquet table. In a trial by a model, erasing a user conflicted five times of five beside a live writer, one cell of 83 MiB took 1.6 GiB in the client,
and one series of an sstable table needed 43,680 tombstones. Listings must stay plain files, so delete files that readers apply were ruled out from the start.

## Which rows came before

A row carries no time, and a merge gives late rows an early position.

| Option | Outcome |
| --- | --- |
| Every merge carries the open deletions | Not built. Each job would need a new worker. In a newest-wins table a merge that lacks the oldest run would uncover older values. |
| Earlier runs do not merge until the deletion is done | Not built. With a request every second nothing would ever merge, and a deletion with no worker would hold writers back. |
| **A fence at the table's last position** | Chosen. Both sides go on merging, and a cell keeps about two more runs for each open deletion. |

The first draft let a rewrite put its outputs in the oldest run, as any merge does, and told them apart by a stamp on each file. That was wrong on paper: a later merge with a file that has no stamp must either
lose the stamp, and so have later rows deleted, or keep it, and miss earlier ones. Outputs now stay above the fence, and the stamp only spares work.

With a version column the order matters. A row of version 5 is deleted, and version 3 is written afterwards. A rewrite that merged first would drop both. So it goes through each key's rows from the oldest, and one that a deletion has taken hides no later one.

## Who finds the files

| Option | Outcome |
| --- | --- |
| The apply, in logged steps | Not built. Every replica would read every cell, and the test of bounds would be frozen with the level. |
| The dispatcher's scans | Not built. They skip cells at rest, and may not wait for the disk. |
| **A chore, on images of the table** | Chosen. A cell that has none of a deletion's rows never gets any, so an old finding is still true. Only a join breaks that, and a count that began before one is ignored. |

Counting takes 10.6 ms for 100,000 files in memory, and 95 ms for a million (`BenchmarkSurvey`, on a busy machine). It was not timed from a cold disk.

A rewrite is a merge in parts, so it needed no new reservation, cutting, retry or quarantine. In a newest-wins table it takes whole islands, and so also files that only overlap a match.
Going file by file from the oldest would write less for ranges of keys, but in turns, and no order is safe with a version column.

## Speed

`go test ./internal/chores/rewrites -bench . -benchtime 1x -cells 64` ran on 8 quiet cores of an AMD EPYC: three coordinators, the embedded store, a writer, and one worker with `--memory 512MiB`.
The worker merges 64 cells of ten generated Parquet files, 3.3 GB, and then erases a user who is in every file. The writer makes 500 ingests a second into the same table, and the rows are counted afterwards.

| Three runs of each, in turn | Merging | Erasing | Its speed | A user who is in no file |
| --- | --- | --- | --- | --- |
| Every file that may match is written again | 18.4, 14.5, 14.6 s | 15.8, 13.8, 13.8 s | 116, 106, 106% | Not run: the same work |
| The tested columns are read first | 13.5, 13.8, 15.0 s | 10.8, 9.8, 12.8 s | 125, 140, 117% | 2.4, 2.6, 2.7 s |

Reading first only adds work where every file matches, so it does not explain the second row's erasing. Those two commits differ in other ways too.
No ingest failed. The worker's peak was 513 to 517 MiB after the merges, and erasing added at most 4. The limit is the worker's decoding and compressing, as in a merge, less the sorting.

## Planted bugs

| Bug | Seeds of 60 that fail in `TestDeletions` |
| --- | --- |
| Any merge stamps its outputs | 45 |
| Merges cross fences | 33 |
| A newest-wins table is rewritten file by file | 20 |
| A retry of a deletion that has ended is a new one | 10 |
| "Erased" forgets backups | 10 |
| A replacement ignores deletions | 3 |
| Outputs sink below a fence | 0. `TestRowsFromAfterADeletionStayAboveItsFence` catches it. |
| A rewrite carries a deletion whose runs it lacks | 0, since those seeds have no version column. `TestARewriteCarriesNoDeletionWhoseRunsItLacks` catches it. |

The simulator found two faults of the design. Each request raised the table's revision, to order it against a drop of its column, and so refused an operator's unrelated change; the catalog now refuses the drop itself.
And a large rewrite waited for cuts in a fleet that makes none; it now goes uncut after ten minutes.

## What is left

- An sstable whose range overlaps is written again, though it may have none of the keys.
- A merger run by `--exec` cannot delete.
- A sleeping table's header holds its last 256 deletions, which is up to about 75 KB.
