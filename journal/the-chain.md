# The chain

## The problem

A cluster must delete garbage, and must never delete a file that some other copy of it, or a restore of it, needs. [Stamps](stamps.md) guessed who owned the store.
Around them grew related clusters, notes of moves and overrides, a fence and five flags: 7,162 lines in 43 files, which owned five of the seven known ways to lose data. Each patch closed some ways, and the next test found another.
No type said what state a cluster was in, and an English error message was replicated state. Losing every disk also lost up to an hour of commits, since only backups were in the store.

## Options

| Option | Verdict |
| --- | --- |
| Go on patching stamps | A stamp proves that someone was here, and not what they decided. A stale image could not tell which files were gone. |
| Ship the log, fenced by conditional writes | `If-None-Match: *` also succeeds after a trim, and in an emptied or rolled-back bucket. GCS's S3 interface reportedly ignores it. A listing after the write covers all those cases, and makes the condition redundant. |
| One object for each node instead of each shard | Fewer requests, but it needs a sequencer and couples the shards |
| Ship state instead of log | It could not break a tie between replicas, and a busy shard's state is far larger than five seconds of its log |
| **Ship each shard's log; claim, write, list** | Chosen. [The rules](../internal/chores/shipper/README.md#rules) |

A model of one shard, with up to three histories and two stores, held in 412 million states, and failed without each rule. It left out Raft, progress, several shards, a full store and digests. Most of what follows is about those.

## Decisions in the code

**The outbox is not Raft's log.** The plan was to hand out committed entries by Raft index, and to write a checkpoint whenever Raft had dropped some. But Raft drops nearly all its log at each snapshot, so a busy shard would have written a checkpoint for every 64 MiB, and indexes start again in a restore.
Every replica now keeps references to the applied entries since the last settled link, by the names of links.

**A checkpoint lies beside its link.** As a link of its own, a checkpoint of gigabytes would have held up shipping for minutes, and so would the wait for digests. Only a link with no parent waits for its checkpoint.

**Links are counted, and waiting is a held answer.** Anything that must be settled notes the count of the next link. The leader withholds the answer until then, so any node, and the simulator, waits by logging one command.
A refusal with a time to retry was considered for ingests under old tokens. But a refusal says that nothing changed, and the ingest had committed.

**Condemning is a watermark for each table.** One time for the whole shard would have been a single small entry, but would have condemned what a pin or a pause keeps, and so refused a restore of files that were still there.
A table remembers two watermarks, and is not condemned further while a link with its last one is on its way. With one, steady garbage kept moving it to a link that was not yet settled.

**Removals have logical numbers.** A large drop was tidied 32 KiB of packed runs at a time, and each step was a numbered record, so repacking would have changed what an old entry meant. Steps now count files. Naming files by path was the other way, at about 80 bytes a file in the log.

**Orphans are not logged by name.** Once a token is closed and a path is unknown, that holds in every extension of the log. So it is enough to settle any link after the judgment.

**A takeover needs no mode of its own in the shipper.** It adopts the head, and the ordinary rule 1 then claims and reads. If a late link has displaced that head, the shard loses again, and the takeover repeats.

**Replicas are compared inside the shard.** A chore used to poll every member's status for digests that were taken by shard time. Deletes could not wait for that, the simulator did not run it, and a replica whose time had jumped was never compared.
Ballots now go by Raft's index, which damage to the state cannot move, and a resting log is compared without any entry. The replay of the chain counts only if some replica agrees with it: otherwise one bug in loading would have silenced all three.

**A job's inputs are checked twice.** The leader checks them against their sum before it grants them, which covers a job that waited in memory. The result then repeats a hash of the paths that its worker saw, which covers the way there, and every replica checks that.

**The leader reads its chain back.** A listing shows only sizes, so a link that rotted went unnoticed until the next checkpoint, while deletes went on. An ETag would not help, since a store records it at the write.
Damage now fails a look, so it takes the path that an absent object already had. Reading each of shard 0's idle links costs 0.2 requests a second, which idle looks pay for by coming every 50 s instead of 30. At 40 s, the first backup took an idle cluster to 1.54 a second in its first twelve minutes.
Holding each delete until the whole chain had been read again was rejected: it would read the log many times over, and an object can still rot just after.

## What went wrong

| Found by | Fault | Fix |
| --- | --- | --- |
| A model's review | A door could resend a cut to the next leader while a copy of a disk held the first try, uncommitted. One name then ended two logs. Binding the cut to the epoch was the first answer, and was wrong: the copy applies the cut before its cold start. | Only the leader of the cut's term logs it |
| A model's review | A damaged link makes the head fall back to one that a stale image owns, though its files are gone | A link above the head that is not its own makes a leader look for its files first |
| The simulator | A disk that was copied just after init had no cold start, so both copies issued the same paths | A new shard skips tokens too |
| A test of a full store | The clock's empty entries of one delete delay made a link of 24 KB. The ballast then grew to fit it, past the room that deleting had made, so leases never resumed. | The ballast is sized by the delay, and does not grow while the store is full |
| A test of two damaged replicas | A leader that found itself wrong handed over at once, which kept it from logging who was wrong, so two passed the lead back and forth | It logs first |
| A test of a copied replica | The wrong leader then handed over to its own copy, which nobody had named yet | It hands over only to a member that had the right digest |
| A review of the collector | Inputs of a missing output went once their table was dropped, though the drop was not yet in the store | A round that rests on what became of its outputs settles a link first |
| A test of a real cluster | With its only checkpoint damaged, a shard had no head, took its store for an empty one, and waited for an operator | A store with any trace of the last settled link is the shard's own |
| The simulator | An adopted state forgot that a link had had its last epoch's ingests. A second stale copy then listed them as lost, and once a rollback had brought their files back, a salvage doubled their rows. | An adoption records them as settled in their epoch |
| A review of ingests | A writer could read its sequence, and so resume, while the ingest's own answer was still withheld | The reading waits too |
| A model's comparison with the old tests | A rehearsal in a copy of the bucket could move back beside a stopped original, whose head it owned. Its epoch's backup was in the other bucket, so a table that it had dropped was gone. Beginning an epoch at each move would have tagged only the state after the drop. | A takeover in another store records its last link, and no move enters an unsealed store whose head is no later |
| The same | An old backup that was missing at the upgrade expired, though only its lost mark could have said that it was exported | It counts as exported |
| The same | A move did not look for the files of an old backup that the catalog had never held | It reads such backups |
| Chaos, with 12 shards | In a restore, shard 0 opened while others were still empty, took their lack of tags as final, and marked every backup missing for good | Only a shard's settled answer counts |
| Fresh seeds, one in 28,000 | An image committed the last entry on a leader's disk, which the original dropped. It was applied before the epoch began, so its retry was acknowledged at once, and the original swept the upload. | An epoch that begins with unsettled ingests holds such answers, and producers' sequences, until its first link |
| Fresh seeds | A table that a restore had revived was dropped after its namesake. Running replicas kept the latest drop, and restarted ones the highest id, so their states parted at the next create. | Both keep the highest |
| Fresh seeds | After a rollback, shard 0 promised an export whose tag another shard's chain had lost | Every shard settles its tag again first |
| Fresh seeds | A shard had heard from another history that a backup was complete, so it never gave its part | It answers by the register's states |
| Fresh seeds | After a takeover the log's age was ahead of the leader's, and quiet cells waited for that to catch up | The leader follows the log |

## What it costs

- Garbage goes up to 5 s later, since its condemnation waits for a link.
- After a power cut of all members, links, promises and ingests under old tokens wait 10 s, where deleting used to wait a minute. Uploads that the cut abandoned stay until an operator removes them.
- A shard whose store was swapped for an empty one writes one link there before its look finds that out. Looking before each link too would take half as many requests again.

## What is open

- Objects that only a backup needs are not read back, so their damage shows only when the backup is read.
- If replicas differ with no majority, and the leader's link has no parent, nothing breaks the tie. The shard ships nothing until an operator replaces the wrong members.
- A worker of an earlier release repeats no hash of its inputs. For it, a bit that flips in the grant's message is caught only by the files' digests and checksums.
- A rollback that takes an image's first link also takes the news that it committed one of its original's uploads, which the original then sweeps.
- After a cold upgrade from the second release, an ingest under an earlier token waits about 40 s. That release stamps every 30 s, so no shorter watch can show that an original still runs.
