# The slowest commands

**Decision, which stands.** The sizes of many objects are looked up by listings, in one function that every check shares. Listings over HTTP use the command line's encoder.

Most commands of the command line, the listings over HTTP and Python's main calls were timed against `tamp up`, on tables of a hundred rows to a million files. These are single runs on a machine with a load of 15 to 110, so only large ratios mean anything.
Most took under 0.3 s at any size. These did not:

| Command | Input | Before | After | Cause |
| --- | --- | --- | --- | --- |
| `verify` | 1.1 million imported files, none in the store; after, 400,000 | Over 100 s | 18 s | A request for each file that is imported or missing |
| `backup check` | The same | Over 100 s | 3.2 s | The same. An import's check of the store had it too. |
| `scan --key` | An sstable of 4 million rows | 0.48 s | 0.10 s | The command read whole files, though the Go package could seek. |
| `scan` | 2 million Parquet rows | 8.8 s | 5.3 s | Reflection, and a tree for each flat column. Formatting times and floats is now the most. |
| A listing over HTTP, and so in Python | A million files; after, 300,000 | 11.7 s | 1.5 s | protojson |
| `import` | 4,000 tables of 25 files | 21 s | 14 s | Sixteen tables at a time, each waiting for several log entries |
| Python's read of a newest-wins cell | 5 million rows in two runs | 4.0 s | 2.1 s | A hash set of every winner's position |

`put` took 4.1 s and 217 MB for 4 million shuffled rows of CSV, and `files` 2.7 s for a million, or 4.2 s with `--json`.

`tamp store` read a whole folder for each page of a listing, until [it kept the names](bugs/tamp-store-read-a-folder-for-each-page.md).
**An import of a million files into one table is slower than the first release's:** 37 / 37 / 31 s against 20 / 20 / 22, alternating on 12 cores. Its batches go one after another, each through two shards' logs, and a third of the coordinators' time is in the tree of imported paths.
