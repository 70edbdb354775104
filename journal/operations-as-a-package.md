# Import, export, restore, repair and verify as a package

## The problem

The five were about 2,900 lines of `internal/cli`, mixed with flags and printing. A program could only run the command and parse its
output, or call the API and lose every check that the command made.

## Where they live

| Option | Why, or why not |
| --- | --- |
| Calls of the API, run by a coordinator | Most of them read or copy data files, and a coordinator never opens one. It would have to link the formats. |
| Methods of `client.Client` | Every writer would link the formats, the catalog and the reader of backups. |
| A package for each | They share the connection, the inspector of footers and the errors, which would all need another home. |
| **One package, `tableops`** | Chosen. |

`tableops.Cluster` is a plain struct, and each operation reads the settings again. That costs a command one more call. A constructor that
kept them would have left a long-lived program checking the old bucket after a move.

Eleven refusals ended with advice such as "add --yes". Each now matches a sentinel, and one table in the command line adds the flag.
Advice that names a whole command, such as `tamp table retain`, stays in the error, as it does in the server's.

The first version restored no table with tied cells for a program, since only the command's client declared that capability. The package now
declares it for its own ingests, with `BeginIngestWith`. Asking callers to declare it would have vouched for their other writes too.

## Which checks moved to the server

Each row has a test that failed before the change, but for the undo's guard, whose test uses the new field.

| Check | What went wrong without it |
| --- | --- |
| No import into a table that is being restored | The import's rows joined the copy. A sequence for the restore's own producer was taken too, and would make it skip batches. Even the command refused only for an export or a folder. |
| No listing for a copy while a deletion is open | A caller that marked nothing as exported got files with the deleted rows. |
| A new Parquet table has usable options that agree with its merge rule | Go and HTTP callers made tables that nothing could write or merge. The default merge rule was enough. A restore is exempt, since it must take a table as it was. |
| The table has imported nothing since the caller compared the two | See below. |

**A wrong answer turned up here.** The command compared a manifest with its table, and only then imported. Two at once both passed. Exports
from before and after a merge gave every row twice, and a folder hid another's rows. An import's name keeps others out only between its
first and last request, and a small import has just one.

The first plan was to move those comparisons whole. That does not work: they need all of the manifest, which may be millions of runs, and the
server sees 2,000 at a time. So a request carries `checked_runs`, and the catalog refuses it if the table has imported another number.
The package then checks again, so folders that share no keys still import side by side. The table's version would have been the obvious
guard, but merges raise it, and an import into a table that is merging would starve. An undo has the same guard.

## Which stay in the package

| Check | Why |
| --- | --- |
| A manifest's spec, downsampling, retention and runs fit its table; a folder hides no rows; a manifest covers an unfinished import | They compare a manifest, which the server never has. A caller of `Import` states the order of its runs itself. |
| Objects have their sizes, rows, keys and columns; a copy has a damaged file's rows | They read files. The catalog already judges a replacement's rows, keys and digests, as it does a merge's. |
| A restore undoes no deletion | It reads the backup. The server lists the deletions, with those of later tables of the same name, since a table that is put back has a new id. A copy under another name is not followed. |

## What was left to delete

`deadcode`, with tests, found no unreachable function, and without them only helpers that tests and the simulator use. A search for
runs of six repeated lines, outside frozen and generated code and tests, found mostly lists of imports. Reading found
`rules.CellOf` and the naming of a copied file written twice. Each is now written once.
