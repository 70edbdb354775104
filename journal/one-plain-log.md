# One plain log for each node

**Decision (stands).** A node keeps one log for all its shards: checksummed records in reused files, with a small index that lists and seals them.
It replaces a Pebble store for each shard. [Storage](../internal/node/logstore/README.md) has the format.

## The problem

Pebble cannot tell damage in the last 32 KiB of its write-ahead file from a torn write. A lone node with one flipped bit there served 4 rows of 20 after a reboot,
said nothing, and then deleted the other files. A store for each shard also meant a sync for each, which ruled out having many shards. In a skeleton of
the commit path, Pebble cost 30% of the rate, and a log for each shard a third.

## Options

| Option | Why not, or why |
| --- | --- |
| Keep Pebble, and store the log's end elsewhere at a clean stop | It mends one case, and leaves the syncs |
| A record for each shard's write, each saying how far the log was synced | More to check. Not needed once a sync is one record. |
| **One record for each sync** | A record is written only when the one before is synced, so any later record proves it. The shards' writes are atomic together. |
| Find the segments by listing the folder | A missing last file looks like a shorter log |
| **An index that is replaced for each new segment** | A missing or shortened file is found. It costs three syncs in 16 MiB. A clean stop seals the last segment too, so no stop record is needed. |

A bad record's length cannot be trusted, so the reader looks for later records by their salt: eight random bytes for each use of a file. Users' data cannot imitate it.

The log keeps each shard's stored entries in memory, sharing their bytes with the replica. So it can write a quiet shard again at the head by itself, with no leader and
no turn of that shard, and `replica`'s contract did not change. That also made a number for each replica's stay on a node needless: a record that says "forget this shard" does the same.

## What is left

After a crash and a reboot, the loss of the log's very end still looks like a write that never finished. Other replicas mend it. A lone one cannot know, but
its [cold start](cold-starts.md) keeps it from deleting or overwriting the files that it forgot.

## Filling segments ahead

A sync of a file that grows took 0.68 ms here, and one of a file that is overwritten 0.24 to 0.33 (`dd bs=32k oflag=dsync`). A node reuses files only after its first 200 MB or so.
Until then it fills the next one with zeros in the background, which doubles the bytes written while the log grows. We first rejected that, because a busy machine showed no gain. A quiet one did:

| `cycle` on 16 cores, jobs/s, in alternating runs | Growing files | Filled ahead |
| --- | --- | --- |
| 300 writers | 4,252 / 4,520 / 4,480 | 4,578 / 4,931 / 5,027 |
| 1,200 | 10,137 / 11,749 / 12,993 | 11,580 / 13,142 / 13,351 |
| 6,000 | 18,812 / 23,025 / 24,149 | 21,252 / 24,395 / 23,692 |

## Evidence

- Tests cut the power before every step of writing, tidying, closing and migrating, on a simulated disk. They flip bits in, shorten and remove every file.
- On three virtual machines the power was cut 25 times, 12 of them on all at once (before files were filled ahead), under a load that wrote 4 GB through 16 MiB segments. Each machine ran a member of a three-node
  cluster and a lone node. Of 448,366 acknowledged changes none was lost, and no node reported damage.
