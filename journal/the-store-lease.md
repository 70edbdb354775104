# The store lease

## The problem

A cluster went on serving while its store was down, for any time. So one that was cut off from the store, and from a restore's questions too, [acknowledged writes and listed old versions beside its successor](bugs/a-cut-off-cluster-served-beside-its-successor.md). One that had found its store empty [acknowledged writes into it](bugs/writes-were-acknowledged-into-an-empty-store.md).

A lease had been [tried and left out](bugs/a-recovery-beside-a-cluster-that-was-cut-off.md#still-open), since it stopped commits in every outage and made an idle shard ask the store 16 times as often. The first objection was weaker than it looked: with the store down, nobody can upload or read a file, so only listings, new tables and settings worked. What remained was an outage of the coordinators alone, as when their keys expire.

## The choice

A replica serves only within 30 s of the start of a look that found the store to be its own. A recovery waits that long after its first link. [The shipper's guide](../internal/chores/shipper/README.md) has the rules.

| Question | Options | Why this one |
| --- | --- | --- |
| Who holds the lease? | The leader, through log entries. **Each replica, in its memory.** | Followers answer reads. An entry cannot say how old a look is without comparing two machines' clocks, and would add entries to idle logs. |
| How do others look? | They judge and report. **They only list, and the asker judges and times it.** | A worker needs no knowledge of the chain, and the time counts from before the question. |
| What is listed? | Each shard's folder, by each replica. **One shard's folder, and a folder of notices.** | By arithmetic, the first is 7.2 listings a second for three members and 24 shards, and 2.4 if only leaders look. |
| Is shard 0's folder enough? | Yes, with no notices. **No.** | An override goes shard by shard, and may never reach shard 0. |
| Who lists? | Each member. **The leader of shard 0, from which the others borrow.** | Each member's own looks would add 0.6 requests a second to three members, and 6 to thirty. Borrowing adds 0.2 to either. |
| Does a cold start wait? | Yes, since it may be an image. **No.** | Every power cut would cost 30 s. So an image and its original can both serve, until the original's next look or the end of its lease. |
| Is it on after an upgrade? | After a further command. **From level 5.** | It stops no running program, and the old behaviour gave wrong answers. |

## What went wrong on the way

- **A shard's own chain is not enough.** In an empty store, a shard with no files writes a checkpoint, and its looks then pass. Its table took a write that would have gone with the wrong store. Now every shard waits until all have settled a link.
- **Resetting the lease clock at each tick lets time creep,** by up to a tick for each entry that is logged meanwhile. By arithmetic that ends a lease within an hour's outage. The clock is now also reset as each entry is cut.
- **Looks each second in an outage** broke the limit of 60 requests a minute to a store that is down. They now come every 4 s, and sooner only just before the lease ends.
- **The refusal of a restore in a store that was left** also refused a real restore beside a rehearsal that had moved on from its copy of the bucket. Status now says where a history forked.
- **The wait is time like any other.** A backup may expire during it, and a time may pass out of the delete delay. Tests with a delay of seconds turn the lease off.

## The cost

| | |
| --- | --- |
| An override, a restore or a takeover | 30.6 s more. A restore just after its predecessor was paused took about 50 s in all, on a busy machine. |
| An outage of the store for everybody | Listings stop after 18 to 30 s. |
| A store that has lost links | Every shard stops until each has found its files. |
| An idle cluster | Two listings in 10 s, whatever its size |
| The commit path | A reading of the clocks for each batch of commands and each entry. No request, entry or lock. |
| A cold start | One listing for each replica, made beside the first look. |

## Two gaps that were closed

- **A shard that had never named a link needed no lease,** so that a new cluster could serve before it had reached its store. [It went on beside an override](bugs/a-cluster-that-never-saved-had-no-lease.md) from a copy of its disks. Now the lease holds from birth. A new cluster waits for one listing.
- **A revoked admin could turn the old cluster's lease off.** [Only the root credential](bugs/a-revoked-admin-could-turn-the-lease-off.md) now administers a cluster whose lease has ended.

## What is left

These were looked at twice more, by reasoning alone. The first two cannot be closed, and the third can.

**A write can go to a wrong store.** Let a commit make any requests before its acknowledgement, such as a look and a HEAD of each file. A store that is swapped between two requests can show the right chain to each look, and the uploaded file to each HEAD, and yet never have both. No request to S3 reads two objects at one instant.
So more requests only shorten the gap, and they would put the store's round trip into every commit.

**An image and its original can both serve for one lease.** Take an image while the original runs, cut the original off from it, and start the image a second later. Its disks and the store are then just as after a power cut of one second.
So either that power cut costs a whole lease, or the image serves beside its original. A heartbeat in the store would expose only images that are older than one beat, and workers' looks write nothing.

**Commits that were acknowledged while only workers reached the store are lost if every disk is then lost too.** That is now [bounded](bounding-what-is-unsaved.md), in a way that this table overlooked.

| What would close it | Why it is not built |
| --- | --- |
| The lease ends when saving stops. | That stops service when the coordinators' keys expire, which is what workers' looks are for. |
| Workers write the links. | Every worker could then write the cluster's history, and the bucket's policy bars them from that folder. |
| Workers write signed links into a folder of their own, which a recovery reads. | This would work. A recovery with no disk needs a key to check them by, and turns, trimming, erasure and the simulator's ledger would each need a second kind of link. It was too large to make safe in the time. |
| Workers write a tail that only a salvage reads. | [A trial](a-tail-through-workers.md) brought the commits back, but could be forged. |
