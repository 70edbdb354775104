# An Iceberg catalog

The design is in `internal/iceberg`, and the figures are in [Performance](../docs/performance.md#the-iceberg-catalog).

## What keeps a snapshot's files

An engine reads for as long as it likes, and never says that it has ended. So a snapshot belongs to an edition: a pin with an end, settled in the chain.
Its number is its end, and names its folder of manifests, so the collector keeps no list.

- A pin held by the process was rejected: it dies with the process.
- A delay on the table's deletes was rejected: it falls short when a cluster has a twin.

The simulator catches these planted bugs: editions that keep no files (16 seeds of 60), that end early (6 of 60), that are not settled (6 of 200), and manifests of earlier incarnations left behind (19 of 60).
It was not shown to catch a takeover that jumps the time, which has a unit test. The keys of appends are not in the simulator: a test kills the real process.

## Manifests

A manifest is a tile of 32 partitions by 32 windows, so a change rewrites little, and the process keeps nothing for each file. New files go into manifests of their own, pooled by size.
Merges all over a table touch most tiles, which is why such loads are the slow ones. A first load lists the table. Starting from the last edition's manifests has not been tried.

Backups are tags only on request, since each costs the reading of a shard.

## What engines get wrong

Trino 434 reads the Zstandard frames of Tamp's merges exactly. The others gave wrong rows without an error:

| Engine | Fault | What Tamp does |
| --- | --- | --- |
| iceberg-go up to 0.6 | Drops rows under filters | Refuses it by its `User-Agent` |
| iceberg-go 0.7 | Skips row groups that are half null | A known issue |
| polars | Takes missing bounds of decimals as 0, and loses the sign of short ones | Writes bounds that it reads rightly |
| polars | Filters times of day wrongly | Refuses the type |
| pyiceberg | Misses nulls in dictionaries | Refuses categories |
| pyiceberg | Takes a null list or map of structs as empty | A known issue |

## Appends land once

At first a request was known by its first snapshot alone. A transaction that lost its answer, gained a snapshot and was sent again was confirmed, and its new rows were dropped. Now each snapshot has its own key.
