# A review of the checker's false alarms

**Problem.** A model traced 16 [failing seeds](bugs/backups-that-lack-links.md) of the simulator, blamed the checker for 13, and wrote a patch of six changes that made 12 pass.
A change to a fault test must leave it as strict. So a second model, which wrote none of the patch, reviewed it.

**Method.** Three builds of commit cf1c4402 ran the same seeds: the old checker, the patch, and the reviewed checker. Each had the same bugs planted in it, one at a time.
The failing seeds were replayed at their own commits, cf1c4402 and 878dfed0.

## Each change

| The patch | Verdict | What is in the checker now |
| --- | --- | --- |
| Wait for a zombie writer that holds a token from a block, before the last inventory | As strict. The wait counts against the same minute, and every other condition must still be met. | The patch |
| A link that a move has copied was not made in the new store | As strict. It excuses only a store that was rolled back, taken over, or moved to with `--allow-missing`. | The patch |
| A restore may lose the rows after whatever time a refusal named | **Weaker.** A refusal that named too early a time passed. | The earlier time counts only after a fork, and only if the store's history may really have ended by then. |
| Record the last outage once an ingest has committed | **Weaker**, by reading. It excused the time from a restart until that ingest, which may be 20 s. | An outage ends when the replica's recovery does. That is stricter than before too: an outage of a lone replica used to last until the next fault. |
| A disowned backup promises nothing | **Weaker**, by reading. After a fork, the cluster could disown any backup. | It promises nothing only if some shard's head has no tag of it, or has one at another link. |
| Do not look for the files of a backup that lacks links | **Wrong.** In seed 402014332, shard 1 had a stand-in for its tag, which held other files than the backup's. That is Tamp's fault, and the same as in 402064348. | Left out |

The thirteenth seed, 401180023, began an epoch beside a member that "had kept its marker". That member had been cut off since the cluster was made, and so never had one.
A member now counts as having lacked its marker until it first joins, if the shard had a leader before that.

With these changes, twelve of the thirteen seeds pass at their commits, and 402014332 still fails, as it should.

## Planted bugs

The table counts the seeds that failed. The reviewed checker failed every seed that the old one did.

| Planted bug | Seeds | Old | Patch | Reviewed |
| --- | --- | --- | --- | --- |
| The sweep deletes the uploads of open leases | `TestSeeds` 1 to 40 | 39 | 39 | 39 |
| One replica's lost marker begins an epoch | `TestSeeds` 1 to 40 | 10 | 10 | 10 |
| Trimming ignores tags | `TestDisasters` 1 to 60 | 46 | 46 | 46 |
| A move ignores missing backups | `TestDisasters` 1 to 120 | 8 | 8 | 8 |
| Every complete backup is disowned after a takeover | `TestDisasters` 1 to 120 | 13 | 15 | 13 |
| A refusal says that the history ends 20 s earlier than it does | `TestDisasters` 1 to 120 | 3 | **1** | 3 |

One plant showed nothing: a node that ignores its clients for 5 s after a restart. Over a range of seeds the run did not end, and in 402046632 neither the patch nor the reviewed checker failed, probably since writers could begin no ingest that might then be slow.
So the verdict on outages rests on reading alone.

## Later changes

A restore to a past time now [gives up the files that only backups need](bugs/allow-missing-gave-up-too-much.md). So in a store where one was asked for, the checker lets a backup lack a file that never came there.
In exchange it demands that any new backup which lacks such a file is marked so. The model that made those two changes wrote the fix too, so [another reviewed them](review-of-the-tests-of-level-5.md).
