# Raft without waiting for the leader's disk

**Decision, which stands.** A committed entry is applied at once, even if this member's disk still lacks it. Only what counts towards a majority waits for a sync.

All times here are simulated, from the tests in `internal/replica`, unless a line says otherwise.

## The problem

One slow disk must not slow the shard, the leader's included. etcd's `AsyncStorageWrites` looks like the answer: the leader
sends appends while it syncs, and two followers of three can commit without it. But `rawnode.go` (`applyUnstableEntries`) shows
that in this mode an entry is handed over for applying only once the *local* append is acknowledged. The entry is committed, and
the leader, which owes the verdict, cannot apply it.

## Options

The leader's syncs take 400 ms and the followers' 2 ms. An entry is proposed every 25 ms.

| Option | Oldest that the leader's state got |
| --- | --- |
| Apply after the local sync, as the library does | 1,040 ms, at which point it handed over |
| Apply once committed | 31 ms |

The first row is a one-line change to `Apply`, run once and not committed.

## Decision

Raft's storage is a log in memory, and its append is acknowledged at once. Only what counts towards a majority waits for the sync:
votes, a follower's acknowledgements, and the leader's acknowledgement to itself. Applying early is safe because committed already means that a majority has
synced. The stored commit index and snapshot travel in the same atomic write as the entries, so the disk never names what it lacks.

A stalled disk cannot save snapshots either, so that member's log would grow for ever. The leader therefore hands over when it is 1 s behind, and any member
stops taking entries at 256 MiB. With a 15 s stall and 605 MiB committed, the largest log was 257 MiB. Across a stall and its handover the longest gap
between commits was 39 ms, with entries 25 ms apart.

The layer costs about 40 µs of real CPU for a 16 KiB entry on all three members together, fakes included (`BenchmarkCommit`, AMD EPYC, a busy machine). At
hundreds of commands an entry that is noise, so the two copies in `Propose` stay.

## Two traps in the library

Both came from reading the source, and each has a test that fails without its fix.

- **A vote request does not wait for the candidate's own sync.** With three members, the two others can elect it. A crash then returns it to the
  term before, and it can lead the same term twice. We hold the request. Random faults did not find this in 200 seeds of each mix.
- **A group of one answers ReadIndex at once**, without checking that it has committed in its term. We do not sync the commit index, so after a crash a read
  saw 10 of 11 acknowledged entries. We ask only once the term's first entry has committed.

## A wrong guess

The first stall test measured the gap between applies on *any* member. It passed with the slow option too, at 39 ms, because the followers
kept applying. Planting the slow option showed that; a second test now watches the leader's own state.
