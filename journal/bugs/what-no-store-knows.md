# What no store knows (no design can fix it)

**Found by** the simulator. In each case a cluster sees exactly what it would see in another run, where a promise makes it do what does the harm here.
Both tests are in `internal/chores/shipper/unknowable_test.go`.

## A rollback erases an image's commit

1. The original grants an ingest, and the writer uploads. The store's disks are copied, and so are the coordinators'.
2. The original is cut off. The image starts, settles a link with that ingest, and acknowledges it.
3. The store is put back to its copy, which has every link of the original's, and the original reaches it again. It sweeps the upload.

**The other run:** the store is only down, no image starts, and the writer dies. The original's disks, its messages and every byte of the store are the same. Promise 11 makes it delete the upload.
Nor can the image refuse for good. To it there has only been a power cut, and writers must be able to go on after one.

| Option | Why it fails |
| --- | --- |
| A cold start ends every lease, so the writer uploads again under the image's token | The rollback takes that upload too, and the original sweeps the first. The same rows go, and each real power cut costs every open ingest. |
| The image leaves a mark beside the upload | The rollback takes the mark. |
| Sweeps wait for a day | It only puts the loss off, since nothing arrives in that day to tell the original. |

### Sparing uploads after a silence

After a cold start, an image can win only while the original's shard 0 writes no link for 7 s. So that shard was made to treat any such gap as a rollback that it had noticed.
The test's upload then stays. But the commit is lost all the same: no table has its rows, and nothing in the original or the store says that they were acknowledged.

And every ordinary outage pays for it. These are runs in one process, with default settings and no image or rollback. A writer gives up as the store goes down, at ten points of the 5 s between links.

| The store is down for | 1 s | 3 s | 5 s | 10 s |
| --- | --- | --- | --- | --- |
| Orphans that are not swept, of 10, with that rule | 0 | 3 | 7 | 10 |
| Without it | 0 | 0 | 0 | 0 |

Outages are when most orphans are made, so this gives up promise 11 under an everyday fault. It was left out.

A later round built two narrower rules. Both spare only ingests that began before the silence ended, and whose tokens ran out with no word from their writers. Jobs' outputs and released uploads go as before.

| They stay | The test's upload | The simulator, with its checks unchanged |
| --- | --- | --- |
| Until an operator removes them | Stays | 50 of 200 ordinary seeds end with garbage that never goes, against promise 11. So do 12 of 100 disasters. That version also took a cold start for a silence. |
| **Until the next backup has ended** (kept, from level 4) | Stays for a day by default. Status counts it, and `tamp verify` names it. | Passes, once its operator's last step makes and deletes a backup |

So whoever rolls a store back has a cycle of backups in which to find those rows. By the proof above, no rule that keeps promise 11 can do more. A silence under 7 s is not noticed, which matters only with a short `--ship-every`.
At first each new silence made a sweep start again, so a store that took 7 s for every link stopped all sweeps. A sweep now only leaves out what the silence spares.
The cost is that a dead writer's uploads from around an outage stay that long. The tests are in `silence_test.go`.

Had the copy been made a moment before the upload, the rollback alone would have lost those rows. So this is one way in which a rollback loses later commits.

## An image goes on in a store that has yet to hear of a move

1. The old store is down, and the original moves with `--old-store-gone`.
2. The old store comes back. An image from before the move claims a turn there before the original's note arrives, and acknowledges commits.

**The other run:** there was no move, only a power cut during the store's outage. The disks and the old store are the same, and the image has never heard of the new one. It must go on with no operator.
The rows stay in the old store, where they were acknowledged, until someone empties that.

| Option | Why it fails |
| --- | --- |
| Try the note more often, or watch longer after a cold start | The store may answer the image and not the original, for any time. |
| A note stops whoever has gone on in that store | Commits have been acknowledged by then. And the two are alike from there: a stale rehearsal that moved with `--old-store-gone` would stop its running original. |

The mover used to write its note and say nothing. It now reads the old store's head too, and status warns for as long as another history is there (`TestStatusTellsOfACopyThatWentOnInTheOldStoreUntilThatIsEmptied`).
The copy that stayed heard nothing. It now warns within a minute of the note, until that is deleted (`TestTheCopyThatStayedInTheOldStoreIsToldOfTheMoveUntilTheNoteIsDeleted`).

[Reading the store before serving](../the-first-look.md) ends neither case, and both tests still show them. In each, the store that is read has the reader's own head.

## Where the cluster does know (fixed)

A review found that the original also swept such an upload when it had a sign of a twin, or of links that it would never see:

- It was Lost or Halted, and went on by itself once the store was put back.
- Any of its shards found that the store had lost links.
- It moved with `--old-store-gone`.

Each now raises the floor of the sweep to the next token. Uploads below it are counted and removed as an earlier epoch's. A whole new epoch would do too, but brings a backup and a watch that nothing here needs.
The price is that files which a rollback brings back wait for the operator. The tests are in `internal/chores/shipper/knows_test.go`.

| Who raises the floor after a rollback | Result |
| --- | --- |
| Only the shard that misses a link | An idle shard misses none, and sweeps. So does a sweep that has judged, and meets the rollback as it settles its link. |
| That shard tells the others | One that is down never hears, and another may sweep before shard 0 has looked. |
| It tells them, and each sweep has shard 0 settle a link and then asks every shard (chosen) | A batch of orphans costs one more link, and an entry in each shard. A shard that is down stops all sweeps, but not the deletion of replaced files. |

Neither a damaged link nor a stranger's that is not whole raises the floor. Both were tried, and rot or stray objects in the chain then kept orphans from being swept.

## A seal that never settled (fixed)

An image claims a turn and reads the head. The original's seal lands, and the original is lost. A takeover sees that seal and advises `--moved-to`, which takes the operator's word. Then the image's link lands, and beats the seal.

This one is not unknowable, since the image's next listing shows the seal. The simulator had excused it.

| What a leader does on finding a stranger's seal above its last settled link | Result |
| --- | --- |
| Stops | Its link is the head, so a later recovery goes on there with no warning. |
| Deletes its link | A twin may have settled that link before the seal landed. |
| Leaves a note for its link, with the seal's address, and so stops (chosen) | Everyone is told what they would have been had the seal won. So a rehearsal's move can stop its original by losing that race, as it could by winning. |

## What the simulator excuses

Only the sweep of an upload by the history that leased it, after another has acknowledged it, and only while the head in that store lacks its rows.
A rollback must also have taken those rows from the chain that they were written in, or the other store's head must have them after a fork.
Nor may the shard have had a warning since the upload: a rival, a move of its own with no seal, or a rollback of a link that it or its shard 0 had settled.

Seed 301130098 of `TestDisasters` failed at b811b098 because a store was left with no seal. By its trace, the takeover that left it did owe it a note, which is allowed. But an image of that history settled the link, and the checker asked only whether the writer itself had taken over.
