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
| A disowned backup promises nothing | **Weaker**, by reading. After a fork, the cluster could disown any backup. | It promises nothing only if some shard's head does not hold it. |
| Do not look for the files of a backup that lacks links | **Wrong.** In seed 402014332, shard 1 had a stand-in for its tag, which held other files than the backup's. That is Tamp's fault, and the same as in 402064348. | Left out |

The thirteenth seed, 401180023, began an epoch beside a member that "had kept its marker". That member had been cut off since the cluster was made, and so never had one.
A member now counts as having lacked its marker until it first joins, if the shard had a leader before that.

With these changes, twelve of the thirteen seeds pass at their commits, and 402014332 still fails, as it should.
