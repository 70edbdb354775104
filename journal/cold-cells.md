# Cold cells and idle tables

## The problem

The catalog was all in Go's heap: about 600 bytes of memory for a file, and 2,800 for a table. Twenty million files took 15 GiB under load, and every restart read all of them.

## Options

Prototypes of one node's storage, without Raft or planning, at 20 million files:

| | Memory, GB | CPU for a job, warm; cold, µs |
| --- | --- | --- |
| All in the heap | 8.5 to 8.7 | 59 to 63; 53 to 70 |
| Pages off the heap | 5.9 | 14 to 16; 22 to 26 |
| Pebble | 1.9 | 46 to 52; 95 to 107 |
| **Pages in immutable segments** | 1.5 to 1.7 | 26 to 31; 53 to 60 |

These further choices were argued, not measured:

- **The loop writes items, and has their places at once.** Saving a frozen copy off the loop would spare it some work, but each structure would have to take the places back later, and a bulk load could free nothing between checkpoints.
- **A tree for each table,** so that dropping or freezing one touches no other. Idle tables share items for their headers only.
- **A cold read outside the gate waits, and is counted.** A panic would turn a gap in a command's needs into a stop of every replica. The needs call the apply's own reading functions, and are abandoned at the first cold item.
- **Nothing loads a whole cell,** since one can have millions of runs. So an index entry has its edges' weights, from which the unrest of a cell that spans pages follows.
- **Tidying is logged.** Done after every entry, it would hold all tables up for one's reads.

## Results

[The figures](../docs/performance.md#large-catalogs) are from single, short runs. A follower's apply alone (`BenchmarkReplay`, two runs on a busy machine) took 25 to 29 µs a job before,
28 to 30 with the new tree in memory, and 34 to 37 on disk with 1 MiB for each shard. The gate was a quarter of that, mostly cache misses. It now prefetches, which has not been timed alone.

Cost is not flat yet: ten times the files and tables took 1.8 times the CPU for each job, in the half minute after loading.
The goal of 20,000 jobs/s at 20 million files was missed, on a machine that gives about 21,000 with an empty catalog and no listings. That run has no profile.
In a smaller, starved one, walks through trees were 21% of a node's CPU, the planner's looks 9%, and unpacking indexes 4%. A walk now unpacks two entries of 32.

## Failures and wrong guesses

- A change to a table's last page read the page before it, which another command could have made cold. Joining pages now never reads.
- A migrated shard saved no snapshot until its log had grown, so each restart converted it again: 13 s at 3 million files, and 4 s once it saved at once.
- A long scan is tried again from its start after each read, which was quadratic. A miss now asks for as many more pages as the scan has passed.
- With no worker connected, one leader of 24 shards stopped loading at 17 million files in 3 GiB. Its planner held 1.7 million ready cells, and kept their tables awake.
  Looking at them early, to forget those with no job, freed nothing: each had a job for a worker that cuts. They are now [forgotten, and found again by a scan](planning-from-an-index.md).
