# Deleting keeps up with merging

**The problem.** On [the fleet](the-fleet-through-faults.md), the garbage went 100 to 300 s after the last merge. SeaweedFS deletes a batch's keys one after another, at about 30 ms each, so only the number of batches in flight counts. One gateway does about 2,500 keys a second with 256 of them.
The busiest table's jobs come last, and its shard alone did 900 keys a second. It sent batches of 3.75 s, waited for the slowest of each round, and deleted nothing during the next round's checks.

**The method.** A proxy gave a local store those times: a key takes 45 ms, and more as requests are added, up to a limit for each gateway and one for all. The load was 80,000 inputs of 4,000 skewed tables, or 60,000 of one table.
"Eight gateways" also makes each key 1.7 times as slow, so its limit is 2,650 keys a second. With one gateway for each coordinator, the busiest has 38,700 keys and does 700 a second.
The times run from the first delete to the last. Those in this table are single runs on a busy machine, whose merging took 8 to 29 s.

| Step | Eight gateways (limit 30 s) | One gateway each (limit 55 s) | One table, keys a second (limit 2,650) | Keys deleted twice |
| --- | --- | --- | --- | --- |
| Before | 64 s | 71 s | Not run | 9,000 to 10,000 |
| Rounds overlap, batches are brief, the budget is shared by backlog, and sweeps spare what just went | 37 s | 64 s | Not run | 0 |
| Rounds of 1,000 files once one takes 2 s | 39 s | 62 s | 1,750 | 0 |
| 32 rounds may wait to report, and not 8 | Not run | Not run | 1,800 | 0 |
| Batches may have 8 keys, and not 16 | 44 s, with slow merging | Not run | 1,800 | 0 |
| Rounds shrink only once one takes 8 s | Not run | Not run | 2,100 | 0 |
| Deletes start slowly, and at most triple in a batch's time | 53 s | Not run | Not run | 0 |
| They grow up to eightfold, by the room that reads show | 43 s, with slow merging | Not run | 2,200, after 4 s | 0 |
| As it was committed | **44 s** (target 36, missed) | 66 s | Not run | 0 |

The first step's four changes were not timed apart here. An earlier trial of like changes gave 10 s for more batches in flight, 6 s for the sweeps with one gateway each, and a third off a lone shard's time for shorter batches.

## Rounds overlap

One goroutine checks rounds in order, and each then deletes on a goroutine of its own. Reports stay in order, since one covers all of a table's earlier removals. So this is as safe as one long round.
A pause must bite within 8,000 files, as before. So a round has 4,000, and joins only while no more than 8,000 are left in all. All of a shard's rounds share one look at a time.

A new leader repeats the rounds that have not reported. Reporting each page would bound that better, but a page of one table that the store refuses would then look like an outage. So rounds shrink when they are slow.
My first threshold of 2 s was wrong: a lone shard's rounds take 3 s, and the look and the reads before each small round then set the pace.

## The budget

| Question | Answer |
| --- | --- |
| What shows a queue? | The median of five reads, or of five looks. The earlier rule cut at any one slow answer, and a real store has a long tail. The collector's own looks were not timed at all, and are now. |
| How fast does the limit grow? | By the square root of the room, and one more. Growing by the whole room overshot to 1.14 s, since three nodes grow at once, and the first answers after a step have not met its queue. |
| Who gets a free place? | The shard with the fewest in flight for its backlog. Strict priority would starve small tables behind a shard that never catches up. |
| How long is a batch? | 2 s, or 1 s if that is under 128 keys, leaving out what a read takes. At first I raised the aim to six reads' time, so that a store that is slow for each request would keep whole pages. That fed on the collector's own queue. |

## Starting slowly

With 64 places from the start, deletes [swamped a store of two disks](bugs/deletes-swamped-a-store-that-is-slow-for-each-key.md). A store that serves 2 batches at once looks just like one that serves 500, until it is given more than 2.

| The limit grows | The slowest append on that store |
| --- | --- |
| From 4, with each delete that ends, if the latest read was prompt | 12 s. That read was older than the queue. |
| From 2, only when a read that was sent after such a delete comes back | 4 s, but SeaweedFS's model took 15 s to reach its speed |
| The same, by half of the room that the read shows, up to eightfold | 4 to 9 s. Batches had kept the size that the store had earned while it was quick. |
| The same, and batches begin again at 16 keys after a rest | 1.3 s |

After a cut it grows by a half at most, for 30 s. In simulated time, the worst wait of 150 runs was 3.6 s.

## The end of a burst

With a delay of 1 s, garbage is due after 1.5 s, since readers may lag by half a second. Two chores then each rested up to half a second. The first now wakes when the last garbage falls due, and the second when a link is agreed.
In the coordinators the last file went 1.8 s after the last commit. The lab, which then asks 4,000 tables, reports 2.1 to 2.5 s in place of 2.7 to 3.0. Shorter rests throughout would have logged four times as many condemnations.

## What stands in the way

- **One gateway.** A shard deletes through its leader's, so the last table's garbage goes no faster than that. Sending deletes through the other coordinators would triple it. That needs a call between nodes, and a look through each one's own route to the store, and was not built.
- **The start.** Deletes from rest lose a few seconds to the slow start. That is the price of not swamping a small store. It is most of the step from 37 s to 44.
- **Long checks on a very slow store.** At 200 requests a second with 20,000 jobs' garbage due, the store lease held in three runs, and no append took over 1.3 s. But commits were unsaved for up to 19 to 24 s, and the target is 10.
  The balancer moved leaders 186 and 73 times in the two runs whose logs were kept, on six cores that other work shared. Why it did so is not traced. Each move began a turn, and restarted a round whose reads take 100 s there, so a third of the reads were repeats and little garbage had gone after 170 s.
  With 3,000 jobs the garbage went in 25 s, and nothing was unsaved for over 3 s. Rounds that are sized by the speed of their reads would lose less, and were not tried.
