# A tail through workers

## The problem

A worker's looks [keep a cluster serving](the-store-lease.md) when only its coordinators have lost the store. Nothing is saved meanwhile, so the loss of every disk then loses all the commits since the last link, and not just 10 s of them. Their uploads stay in the store, but nothing says which were acknowledged.

The loss is now [bounded](bounding-what-is-unsaved.md) in another way: writes wait. This page records the design that was tried first.

## What was tried

The aim was a design that leaves turns, links and trimming alone. While its shipper is in trouble, a leader has a worker write the log since the last settled link, its *tail*, outside the chain's folder. A restore still adopts the chain's head. It replays the tail on a second copy of that state, and compares the two just as a takeover compares a shard's own state with the one that it adopts. The difference becomes the salvage's list.

A trial of about 100 lines (commit 7e0bfdc7) did that in one process, with a function in the worker's place.

| Trial | Result |
| --- | --- |
| 60 commits in ten minutes without the store, then the loss of every disk, a restore and a salvage | All 60 came back. No new log entry or rule of salvage was needed. |
| A table that was created meanwhile | Its two commits were listed, and waited for the operator to create the table again. |
| The cost of those ten minutes, with three shards | 372 objects and 378 KB, all still there three hours later. Each tail repeats the one before, so the bytes grow with the square of the outage. |

## What stands in the way

**Forgery.** The folder must be one that workers can write, and so can whoever else has their keys. A forged tail would have a salvage add any rows to any table, and move producers' offsets past records that were never committed. Today such keys can only spoil files, which checksums show.

| A key to check tails by | Why it is not enough |
| --- | --- |
| A secret in the shard's state | The chain has that state, and the bucket's policy only bars others from writing there. |
| A public key in each link's header, whose private half is in the leader's memory | A leader that lacks the store gives way to another member, whose key no link has. A restart has the same effect, and is the usual reaction to keys that have expired. |
| A key pair on each member's disk, whose public halves are in the log | This would work. It needs a new record on disk and in the log, and rules for members that are added or replaced, and for copied disks. |

**Erasure.** A tail has files' first and last keys and deletions' predicates, so a deletion must not be called erased while one exists. Deleting them is not enough, since a slow worker's write can land afterwards. The way out is to encrypt each tail under a key that only its parent link has, so that trimming that link erases it.

**Two writers.** A cluster and its image can both serve on workers' looks, and both write tails after one link. The trial takes the longest, and loses the other's commits. Tails need a place in one history, which is what turns give links.

**The rest is only work:** a request to write in the workers' protocol, which workers that are confined to some tables must not get; a way through another member's workers; tails that go on from each other; and sweeping them.

A tail that is believed without a signature would trade a loss that needs two faults for a way to forge rows, so the trial stayed out of the product.

## Other options

| Option | Why not |
| --- | --- |
| Acknowledge no commit once saving is late | It stops writers when the coordinators' keys expire, which is what workers' looks are for. |
| A worker writes the real link, by a request that the coordinator has signed | That keeps the chain's rules, and helps if only the network is at fault. But a signature by an expired key is refused, and that is the usual cause. |
| A salvage commits every upload that it finds | Some were refused, or were sent again under another token, so rows would double. |
