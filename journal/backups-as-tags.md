# Backups as tags, and reading any recent time

**Decision.** A backup is a hold in each shard that names a link of the chain, and one entry in shard 0's register. Nothing about it is decided in the store.

## The problem

Backups had their own objects, and marks beside them: exported, restored from, being copied, missing, deleted. The catalog and the marks each knew half, and every way for them to disagree needed a rule:
claim then look, withdraw then look, wait for a stamp, note in every relative's folder. That took about 1,100 lines, and two known bugs remained, because a backup that was merely absent could not be told from an exported one.
Once the log itself is in the store, the marks can be entries. A use and an expiry are then ordered by one log.

None of the options below was measured. They fell to argument, or to a test.

## The chain's objects

| Question | Options | Choice |
| --- | --- | --- |
| Where does a checkpoint go? | In the place of a link; beside one | Beside. A large state takes longer to write than the 10 s that a disaster may cost, so links must go on meanwhile. The log also stays unbroken, so a damaged checkpoint falls back on the one before. |
| How are pieces named? | By their hash; by their checkpoint | By checkpoint. One listing then shows a path whole, pieces too, and a late trim cannot delete a piece that was written again. A manifest names objects in full, so it can later name an older checkpoint's. |
| Must a look fit one page? | Yes; no | No. A listing rises, and a trim only removes what is below a checkpoint that is already there, so the listing reaches it. A test trims at every step of a search. |
| Large links | Pieces of their own; multipart | Multipart. With pieces, a listing could not tell a whole link without reading it. |

## Which state a tag has

The plain way is to take the state at the entry that names the next link. That link may never be written, so the tag is taken again at each one until the store's head has passed it.

That is wrong for an epoch's tag. An image can drop a table in the 10 s before its first link, and the tag would be empty. So that one holds files from the epoch's start. What lists them took two tries.

| Option | Verdict |
| --- | --- |
| Replay the chain up to the epoch's entry. If a snapshot has cut that log off, freeze the state there, and ship it with the log since. | Built first. Both lived in memory, so a second restart or a full outbox before the first link gave the tag a later state, without what a rehearsal had dropped. It also needed a second kind of checkpoint. |
| Refuse drops until the tag is settled | They would fail whenever the store is down after a start, and overwrites remove rows too |
| Take no Raft snapshot until then | The log has no bound while the store is down |
| Tag the store's head, as a takeover does | It lacks the last seconds' commits, and some of its files are already garbage |
| Save the frozen tables in the snapshot | It doubles the catalog |
| **Keep each header and run as it was before its first change, in the replicated state** | Chosen. Any later link then leads back, so the outbox, the shipper and the chain's paths know nothing of epochs. New runs cost nothing, and it is dropped once the tag is settled. |

Ordinary backups keep the simpler way, since nothing is promised of one before it is complete.

Epochs' backups do not count towards those that are kept. If they did, a day of restarts would take every good backup.

## Mistakes

- A shard took no backup whose id was at or below the last that it had heard of, against late messages. After a rollback the register went back and the shard did not, so an epoch's backup ran for ever. The simulator found it.
  The registrar now asks again, and a tag is matched by its request too, since an id can recur.
- The registrar skipped a register that it had seen with no backup running, but a later read had replaced what it had seen. A backup that began in between was never finished. The simulator found that too.
- A cold start during a move settled its tag in the store that was being left, after the last look at the new one. The simulator found the backup missing there. A tag now waits for the arrival.
- After two epochs with no link between, the first link may have only the later one's state. The earlier tag then named files that only the later one held, and the simulator deleted that one. Each epoch now has its own way back.
- A command with no cluster refused a sealed store, and not one with only the note of a move. Its link would have hidden the note.
- Mending the first made shard 0 take its own unregistered tag for a running backup. Every scenario passed, because their table was in another shard. A test of the catalog alone caught it.

Fifteen bugs were then planted, one for each wait, look and exception in tags, trimming and exports. A test failed for each.

## A past time

Most files of a past state are garbage already, and an ordinary pin holds only later removals.

1. **A pin that holds all of a table's garbage.** A plain listing takes no pin, and would lose the promise that its files stay for the delete delay.
2. **Restart the delay for all of the table's garbage.** A reader that asks every minute for five minutes ago would stop deleting for ever.
3. **A reprieve**: a pin at the past state's last token, which lasts for the delete delay and for any real pin from before it. Listings, snapshots and their clients then need no rule of their own.

The third was built.

At first entries had no wall time, and each was dated back from its link by the age clock. A trial then missed a commit from 0.1 s before the time that it asked for.
The link's time was read after its last entry had committed, so a slow commit or a busy machine made the whole link late by that much. The age clock also stops while a shard is down, so a time within an outage lacked the 5 s before it.
A leader now writes the store's time into each entry that has commands, for 6 bytes. Its own clock would have served from its first entry on, but one that was wrong could then put a later change into a past state.
