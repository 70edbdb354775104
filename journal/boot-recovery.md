# Recovering before Raft starts

**Decision, which stands.** A replica that cannot prove its disk current asks the other replicas before it starts Raft. A marker in memory spares it that after a mere crash of the process.

## The problem

Raft loses acknowledged entries when a disk returns old or empty, and does not notice. With recovery switched off, one of our scenarios read 6 entries after 131 had
been applied. A throwaway simulation before this code had tested the core of the protocol in `docs/replication.md`, but not with snapshots, async writes, crashes
in the copy, reads, init or the marker. These are the decisions that those forced. They were argued, not measured against each other; the evidence is at the end.

## Cutting off a member's past

The plan was a random nonce for each recovery, with peers closing the streams of earlier boots. Random nonces have no order, so a late Hello from a dead boot would
supersede the live one, and safety would rest on the transport.

| Option | Against |
| --- | --- |
| Close old streams | Every transport, the simulator's too, must get it right. It misses a replaced machine that returns with a matching marker. |
| A challenge for each pair of boots | Needs no storage, and so also misses that machine |
| A list of retired nonces | A member that slept through a recovery cannot tell old from new |
| **Ordered lives**: (generation, nonce), stored before the reply | A late Hello from a wiped, abandoned recovery can force a needless one |

Every message names both lives, and the network may do anything.

## The marker

The plan was a count: trust a disk whose count is at least the marker's. Two holes showed on paper.

- Write 10 lands, the process dies before the marker moves, and someone copies the disk. Disk 9 is restored and accepted, and makes a different write 10. The
  copy now passes, and lacks what was acknowledged. So a marker names the boot too, and a disk must match it exactly, or name it as its predecessor.
- A disk one write ahead is accepted, and Raft acknowledges that write without making another. A rollback by one write still passes. So every boot makes a write first.

A marker that does *not* fit is proof of an old disk. We first ignored that, and a group of one would have gone on from the copy, reusing tokens. It now waits.

## Birth

A separate bootstrap path is where clusters fork, so there is none. Init only marks the disk, and a new group is a census in which nobody has an entry. Treating every
all-empty census as a birth would be simpler, but a single node with a damaged log would then silently restart empty.

## Override

| Option | Against |
| --- | --- |
| The overriding member writes the entry itself, at a high term | If it is then cut off while the others recover, it can return a day later and overwrite the day |
| A flag on votes that makes the next leader write the entry | The missing member may have led a term that the others forgot and now reuse. It also returns with committed entries that no longer exist, which Raft skips over unchecked. |
| **Jump the term into a new era** (its top 32 bits) | Two overrides at once can start two incarnations, which is harmless |

With eras, elections stay ordinary Raft. A leader writes the override entry if its state's era is not its term's, which survives any crash without a flag. A follower whose last commit is
from an earlier era checks it against the leader first.

## Catching up under load

The others keep the entries that follow a snapshot while it is copied. With a 20 s copy and more than 20 snapshots saved meanwhile, a member needed one copy. Without that, it had not caught up after 40 s.

## Evidence

Each seed is 20 simulated seconds of faults, then a demand for progress.

| Protocol | Faults | Seeds | Disks lost | Power cuts | Failed |
| --- | --- | --- | --- | --- | --- |
| As shipped | General; 1, 3 and 5 members | 20,000 | 273,844 | 89,546 | 0 |
| As shipped | The same, with 27,284 overrides | 20,000 | 278,399 | 89,447 | 0 |
| As shipped | Aimed at votes; 5 members | 20,000 | 1,637,166 | 9,978 | 0 |
| Census of a majority | General | 2,000 | | | 188 |
| Keeps its own term and vote | Aimed at votes | 2,000 | | | 38 |

The weakened rows count broken promises, and leave out panics and stuck runs.

**What failed.** The general faults never exposed the second variant: 0 of 2,000 seeds. Refusing earlier lives already drops a forgotten vote that is still in flight, so it takes
five members and a whole recovery inside one election. We added a mix that aims at that, and run the real protocol under it too.

We also planted bugs one at a time, with 200 seeds of each mix.

| Planted | Caught by |
| --- | --- |
| Acknowledge before the sync | Random faults, and `TestNothingCommitsBeforeAMajorityHasSynced` |
| Skip recovery | Random faults, and `TestARolledBackMemberWaitsForTheOnlyCopy` |
| Read without ReadIndex | The read check, in the first scenario |
| No check after an override | `TestAMemberThatReturnsAfterAnOverrideDropsWhatWasLost` |
| Hear Raft messages from earlier lives | Nothing at first; now `TestMessagesFromBeforeARecoveryAreRefused` |
| No write at boot | One scenario, by accident; now `TestABootMovesTheMarkerBeforeItReliesOnTheDisk` |
| Ask for votes before the sync | Nothing at first; now `TestACandidateAsksForNoVoteBeforeItsTermIsSynced` |

The last three need so many coincidences that a clean random run says little about them.
