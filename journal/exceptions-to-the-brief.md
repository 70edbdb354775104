# Where the manual promises less than the brief

A model compared the two, and found thirteen exceptions. This entry says for each whether a fix is possible. The arguments are a model's, and are not machine-checked.
Time is never bought with safety: a node that cannot vouch for its disk still waits.

## No fix is possible

**A worker that freezes just as it is granted a job holds it for the lease.** Take two runs. In one the worker freezes before the grant arrives. In the other it starts the job, and then pauses or loses its network for two seconds.
The leader sees the same in both. Granting the job again within a second would end a sound lease early in the second run, and the brief reassigns a job only after its lease expires. A shorter `--lease` shortens the wait.
`TestAJobStartsWithinASecondThoughItsWorkerFrozeAtTheGrant` shows it.
Having the worker confirm the grant only moves the question to the last message. A session that polls and never reads is the same case (`TestASessionThatNeverReadsIsGivenNoJob`): its transport takes the grant, as that of a busy worker does.
Both [get jobs last](bugs/lost-leases-made-jobs-wait.md) once they have lost a lease. [The full argument](bugs/starts-that-no-safe-fix-bounds.md) covers slow syncs too.

**A job that has lost five leases is split, and a run that goes on losing them is quarantined.** Workers that die by chance and workers that the job kills leave the leader the same record. Granting it for ever would kill a worker with each lease.

**No job starts within a second while a majority's disks stall.** The brief locks a job's inputs when it is assigned. A grant that was sent before a majority had synced it could be lost in a crash, and the next leader would grant the same inputs again.
So a start takes at least one sync of a majority, and no bound holds when a sync has none. One slow disk of three is different, and is now checked: `TestJobsStartWithinASecondBesideOneSlowDisk`.

**Nor always while each sync of a majority takes over half a second.** A sync covers only what was written before it began, and commits must be synced too. So a worker that becomes idle just after one has begun waits for it, and then for its grant's.
On a disk that does one flush at a time, no batching avoids that above two thirds of a second (`TestJobsStartWithinASecondWhileEverySyncIsSlow`). Holding entries back until claims arrive would help one shard, but a node's shards share its log.

**With one of three members dead, a second that reboots waits.** Call the members A, B and C. A and B acknowledge a change that C has not got. A dies, and B comes back with a copy of its disk from before that change.
B and C then hold exactly what they would if the change had never been made and B had merely rebooted. Serving in one case is serving in the other, which loses an acknowledged change although only B lost state.
Only something outside the disk can tell them apart. The sync marker does that for a process's restart, and no memory outlasts a reboot. The same goes for a power cut of all with one member missing, and for "recovered" in the time bounds. Five members survive it.

**The override that ends that wait may lose acknowledged changes.** It does so only in the first of those two runs, in which the change is on no disk that is left. If the remaining disks are intact it loses nothing, which the simulator checks.

**Declarations are trusted, and a worker that lies is not caught.** The coordinator could know a merge's true output only by doing the merge, and would then be the worker that is trusted. The brief's faults are crashes, pauses and lost networks.

**A key in two cells is two keys, an append-only table keeps repeats, and a newest-wins table's files hold overwritten rows.** A write of a key that a table has must either rewrite the old file before it is acknowledged, or leave two rows for a merge.
The first is no longer an engine of sorted files with background merges. So "every key exactly once" can hold only of a scan, and of inputs against outputs, as promise 3 has it.

**A worker that reaches no node, or cannot run, loses its lease and its result.** The leader cannot tell it from a dead one, whose job the brief reassigns. Waiting inside Tamp is different, and makes no result late.

**The files of an unpinned listing, or of a lost pin, may go.** A reader that says nothing cannot be told from a dead one. Keeping its files for ever would keep every file that was ever listed.

## Open: a fix may be possible

| Exception | What a fix would take | Shown by |
| --- | --- | --- |
| A start may take 3 s when a leader or a door fails | A leader that is paused, [stuck or starved](bugs/a-stuck-or-starved-leader-made-jobs-late.md) is replaced in time. One that sticks just after a long turn keeps its term for 1.4 s, and a client may stay 750 ms with a silent door. | `TestALeaderThatHasLatelyBeenBusyOutlastsALongTurn` |
| Syncs of half a second to a second make starts late, even on a disk that could overlap them | Several writes in flight, which the sync marker's proof does not allow for. | `TestJobsStartWithinASecondWhileEverySyncIsSlow` |
| A pin [ends after an hour](bugs/a-long-read-lost-its-pin.md) even if it is renewed | Dropping the limit, which guards against a reader that leaks its pin. It is the setting `max-pin`. | `TestAPinLastsWhileItIsRenewed` |
