# Can the tests fail? Planted bugs

**Decision, which stands.** Bugs are planted on purpose to show that the simulator and its checker can fail.

The simulator's first 8,000 seeds found nothing wrong with replication, leases or deletes. That is what a sound core looks like, and also what a blind
checker looks like. So we planted bugs, one at a time, as throwaway patches to a copy of commit aba8194, and ran the 200 seeds that `go test` runs.
A seed can break several rules.

## The six

| Bug | The patch | Seeds that fail, of 200 | First | Caught by |
| --- | --- | --- | --- | --- |
| Acknowledge before sync | `replica.store` hands out Raft's responses at once | 167 | 1 | Inside: an applied entry is not on a majority of disks |
| The same, with that check off | | 7 | 4 | commit lost 4, stale read 4, token reused 4, token disowned 4 |
| Skip the token check | `catalog.commit` takes a closed attempt's result for its job's open attempt | 15 | 2 | input granted twice 15, commit invented 15 |
| Read without ReadIndex | `Shard.Read` answers from the local catalog | 88 | 6 | stale read 73, table not found 35, listed file deleted 15 |
| The same, on the leader only | | 9 | 1 | stale read 8, dropped table found 1 |
| Skip boot recovery | Any disk that once recovered counts as intact. Empty ones still recover. | 11 | 28 | Inside: Raft's `tocommit` panic 7, an applied entry on a minority 3, two leaders in a term 1 |
| Merge non-adjacent runs | The planner leaves out a job's second input, and the catalog allows it | 134 | 2 | inputs not adjacent 134, wrong rows 121 |
| Delete without the delay | Garbage is due at once | 116 | 1 | deleted without the delay 116 |

## Six more, aimed at the pins, the clock and the time bounds

| Bug | Seeds that fail, of 200 | Caught by |
| --- | --- | --- |
| The collector ignores pins | 147 | listed file deleted |
| The sweep ignores open leases | 177 | live file deleted 174, open output deleted 39 |
| The lease clock has no cap | 9 | lease ended early 9, reassigned early 5 |
| Doors claim jobs only every 1.5 s | 33 | late job start 32 |
| Leases expire 1.2 s late | **0** at first | Now `TestNarrowConditions`, 13 of 40 seeds: late reassignment |
| The delete delay lacks its 500 ms margin | **0** at first | Now `TestNarrowConditions`, 3 of 40 seeds: listed file deleted |

## What escaped, and what we changed

**A leader that reads without ReadIndex: 0 of 200.** A paused leader woke to a backlog of its peers' messages, shuffled with the one read that mattered, and nearly
always learnt of its successor first. The fault we had was not the fault that the promise speaks of. A *freeze* now also breaks the node's links until up to
200 ms after it wakes, and readers favour a paused leader. Then 9 of 200.

**The token check: 4 of 200.** A second attempt took at most 60 ms, so a zombie's result seldom found it open. Half of them now last up to a lease. Then 15.

**Late expiry: 0 of 200, and 9 of 1,000.** The count of "timely reassignments" looked healthy, at 468 in 2,500 seeds, but the bound holds only in a calm with a slot idle for the
whole second. A run with no faults and many zombies caught it in just 1 of 40 seeds: the setting that makes zombies also made the operator pause tables, and the checker
excused such a table for the whole history. It now excuses it only from the first alter on, and that run has an idle operator.

**The missing margin: 0 of 1,000.** It needs a job's commit to be slow while a listing is served, and then a prompt collector; ours rested 125 to 250 ms, which hid most of the
500 ms. Our first narrow run used stalled disks and still caught nothing, probably because a stall holds up one entry, which is seldom a job's commit. Slow disks hold up all of them.

The lesson: a count of checks that passed says little about a bound. Only a planted delay showed that the check could fire.

## The chain's rules

Each bug is a one-line patch to the shipped code. It ran against the fixed seeds of `TestDisasters` (100), then, if none failed, of `TestNarrowDisasters` (80) and `TestSeeds` (200).
The first eleven rows are from commit 6e628174, where three seeds stalled for other reasons. The rest are from after the changes below, when no seed failed without a bug.

| Bug | Seeds that fail | Caught by |
| --- | --- | --- |
| A shipper goes on from a head that is not its own | 63 | Catalog |
| It does not read the head again after its claim | 4 | Catalog |
| A link is settled though a later name is listed | 15 | Catalog, Export, File |
| Tags hold no files | 44 | Export |
| The trim goes up to the settled link, not its checkpoint | 97 | Catalog |
| The trim ignores tags | 62 | Export |
| An export does not wait for a settled link | 15 | Export |
| Nor does a revocation | 47 | Revocation |
| A new epoch skips no tokens | 48 | Row |
| The sweep takes the tokens of every epoch for its own | 28 | The checker 23, Row 4 |
| Nothing is trimmed | 78 | No progress |
| Files go before the link that condemns them is settled | 2 | Row |
| A merge's inputs go though its output is missing | 1 | Row |
| A commit with an earlier epoch's token does not wait for a link | 4 | Row |
| A cold start takes no backup | 4 | Row |
| A move's link carries no seal | 7 | Revocation |
| A move arrives without sealing | 8 | Revocation |
| A move ignores missing files | 3 | File |
| A tag of an unwritten link is not taken again | 1 | The tag does not load |
| A link is settled though earlier ones are gone | 5, narrow | File, Revocation, no progress |
| A link leaves out the entries of an unwritten one | 3, narrow | Row, File |
| Links come every 15 s | **0** at first, now 4 of 16 | `TestLosingEveryDiskLosesAtMostTenSeconds` |

Twelve bugs at first failed one seed or none. Half the runs now ship slowly, coordinators are cut off from the store while writers are not,
seals and condemned files are checked as they happen, and four narrow tests each draw one disaster. The late links hid behind shard 0's beat, since the test's only table was there.

Seven more failed no fixed seed, since they lose data only in races that few seeds draw. So the simulator now checks those rules themselves, in `rules.go`, and has narrow tests of going back and of links that rot.

| Bug | Seeds that fail |
| --- | --- |
| The sweep deletes without waiting for a settled link | 69 of 180 |
| The collector does not look at the store again before it deletes | 173 of 180 |
| A claim's turn need not exceed that of the last link named | 18 of 180 |
| A cut is logged in a later term than it was made in | 5 of 180 |
| A restore passes over links, where it should log a rewind | 3 of 20, narrow |
| Reading back ignores damage | 26 of 40, narrow |

Two more failed no fixed seed for longer.

| Bug | Why it escaped | Now caught by |
| --- | --- | --- |
| A restore accepts a file that has been condemned | The narrow test restored so often that little garbage was ever condemned: 2 of 200 seeds | One that first runs for 4 s: 2 of 20 |
| A link of an earlier turn confirms a decision of this one | The collector compares turns too, so either guard is enough for data files | `TestOnlyALinkOfThePresentTurnConfirmsADecision`. With both guards gone, also `TestACondemnationThatARollbackTookIsNotConfirmedByANewClaim`. |

**One check never ran.** It compares each replayed link with the replica's state, byte for byte, but misread the log's entries and so had nothing to compare.
The demand that every check be reached gave it away. A run with `-seeds` makes no such demand, so run the fixed seeds too.
