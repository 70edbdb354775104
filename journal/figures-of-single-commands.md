# Timings of single commands and steps

**Decision, which stands.** The manual keeps only figures that were repeated on a quiet machine. These were single runs, most on a busy one, and are kept here with their commands.

## Drops, followers and verifying

On an AMD EPYC machine that was busy with other work. Dropping a table of 2 million runs, or all its windows, takes under a second, and holds the shard for
4 to 11 ms at a time. Changing its policy holds the shard for 0.06 ms (`go test ./internal/core/catalog -run XXX -bench LongestApply -benchtime 1x`).

| | Small | Large | Command |
| --- | --- | --- | --- |
| A follower catching up with one commit | 0.2 ms at 1,000 runs | 1.2 ms at 200,000 | `go test ./client -run XXX -bench Follower -benchtime 20x` |
| A whole listing instead | 0.8 ms | 31 ms | The same |
| Verifying sizes, against `tamp store` | 0.12 s for 1,000 files | 1.3 s for 20,000 | `go test ./internal/cli/verify -run XXX -bench . -benchtime 1x` |
| Verifying contents, one row a file | 0.34 s | 3.0 s | The same |
| Pausing every table | | 0.23 s for 4,000 | `tamp pause --all`, on `tamp up` |

## Import and export

Single runs against `tamp up`, on 8 to 16 cores of an AMD EPYC machine that was busy with other work. Each run has one file, and a table's runs are spread over up to 25 cells. The imports did not check the store.

| Command | 3 files | 1,000,000 files |
| --- | --- | --- |
| `tamp import --dry-run` | | 7 s |
| `tamp import`, one table | 0.07 s | 25 s |
| `tamp import`, 4,000 tables | | 19 to 25 s |
| `tamp export`, one table | | 2.1 s |
| `tamp unneeded`; its `release` | | 1.2 s; 4.3 s |

For a million files, `import` holds about 400 MB and `export` of one table 550 MB. In the catalog, submitting and cancelling a job takes 17 to 28 µs, in a table of 100 runs or of a million
(`go test ./internal/core/catalog -run '^$' -bench Submit`).

## Backup and restore

One run each, on 16 cores of an AMD EPYC machine that was busy with other work. Three nodes and `tamp store --no-sync` ran on it.

`go test ./internal/chores/backup -run XXX -bench Restore -benchtime 5000x`, and `1x`:

| Files | Size | Backup | Slowest ingest meanwhile | Restore, without the check of files | Export |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 80 kB | 0.17 s | 3 ms | 0.30 s | 0.02 s |
| 5,000,000 | 368 MB | 1.5 s | 43 ms | 5.5 s | 7.7 s |

`go test ./internal/core/catalog -run XXX -bench BackupHold -benchtime 100000x`: granting and committing a job took 12.1 µs with no backup, 12.1 µs beside one, and 12.5 µs when
it named all ten inputs. Letting go of a million files took steps of at most 4.5 ms.

## The command line

Single runs against `tamp up`, on 8 cores of an AMD EPYC virtual machine that was busy with other work:

| Command | Input | Takes |
| --- | --- | --- |
| `put` | 256 MiB of CSV, 19 million rows | 20 s and 245 MB |
| `put` | A row for each of 8,000 windows | 2.8 s |
| `scan`; with `--json` | 19 million rows | 2.9 s; 4.2 s |
| `scan` | 8,000 files of one row | 1.2 s |
| `files`; with `--json` | A million files | 2.1 s; 2.8 s |

## The dashboard

With 100,000 tables and 2,000 jobs/s, on a busy virtual machine, a reading took 5 ms, a search 62 ms, and the sketch of a table of
2 million files 100 ms. Each view was on the screen in 0.3 s. A sketch is made off the shard's loop, and the page waits 20 times
as long as it took, up to 4 s, before it asks for the next.

## The store and small jobs

Three runs of `go test -run '^$' -bench NAME PACKAGE`, on 16 cores of an AMD EPYC virtual machine, with
ext4 and no journal. The store is `tamp store`, syncing, on the same cores. There is no coordinator.

| Benchmark | Work | Result |
| --- | --- | --- |
| `SmallJob$ ./format` | Ten sstables of 100 rows and 2.5 KB, in memory, one job at a time | 0.32 to 0.34 ms |
| `SmallJobsInStore ./format` | The same through the store, from 600 slots | 4,100 to 5,100 jobs/s |
| `LargeJob ./format` | Two sstables of 256 MiB through the store | 133 to 189 MB/s |
| `LargeObject ./s3store` | One object of 64 MiB | 249 to 284 MB/s to write, and 1,480 to 2,340 to read |

## Python

Against `tamp up` on 8 cores, appending 100 rows took 20 ms, and 20 million unsorted ones 11 s. Reading one key of those took 56 ms and one row group, which was 4.6% of the table's 158 MB.
