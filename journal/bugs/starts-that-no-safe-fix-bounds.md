# Three late starts that no safe fix bounds

**Found by** models that compared the manual with the brief, and shown in tests. These are open. The arguments are a model's, and are not machine-checked.

They rest on two of the brief's rules, which outrank its second. A job's inputs are locked from its grant, so it has one holder at a time. And a job is reassigned only after its lease expires, so a worker that pauses for less keeps it.

## A worker that freezes at the grant

`TestAJobStartsWithinASecondThoughItsWorkerFrozeAtTheGrant`

Take any protocol, and call *m* the message on which a worker starts a job. There is one, since a worker starts only when told to. Compare two runs, with a second worker idle in both:

1. The worker freezes just before *m* arrives.
2. It gets *m* and starts, and its network is then cut for 2 s, before anything that it sends has left.

For those 2 s every coordinator receives the same in both, and so does the same. To start the job within a second in the first run, it grants it again. It then does so in the second too, where the job has two holders or loses a sound lease early.
Offers, confirmations and a short first lease change only which message is *m*, or what "its lease" is: the last takes jobs from every worker that pauses for half a second as it starts.

So the job waits for the lease, as the brief has it for a worker that dies. `--lease` sets that wait.

## A session that polls and never reads

`TestASessionThatNeverReadsIsGivenNoJob`

In the published protocol *m* is the answer to a poll, and a worker owes nothing but pings until its first renewal, a third of a lease later. So a sound worker and one that never reads send the same calls.
Their transports do not differ either: gRPC takes a whole window of answers that the program has not read. Withholding the job from one withholds it from the other, which is every existing worker.

A new protocol, in which a worker must answer an offer before it gets the grant, would tell them apart. It would add a round trip to every start, and would not cover this session, which does not speak it, nor one that stops reading after the offer.

What can be known is used. A session that leaves a response untaken gets no credit for its pings, and a worker that has lost a lease [gets jobs last](lost-leases-made-jobs-wait.md).

## A majority whose syncs are slow

`TestJobsStartWithinASecondWhileEverySyncIsSlow`, in which a sync takes *s* = 0.7 s.

Suppose that three disks each do one sync at a time, that a sync covers only what was written before it began, and that a grant is synced by two after its poll has come and before it is sent. Let two jobs be queued.

1. A poll comes at time 0. For a start within 1 s, two disks begin syncs between 0 and 1 − *s*. Call the later beginning *t*.
2. A second poll comes just after *t*. Neither of those disks is free before *t* − (1 − *s*) + *s*.
3. Any two disks include one of them, so the second grant is not sent before *t* + 3*s* − 1.

That is over a second if *s* > 2/3 s, however the writes are batched or timed. Tamp does not stagger its disks, so it is late from *s* = 1/2 s. Each way out drops a supposition, and neither was tried:

| Way out | Why not |
| --- | --- |
| Several syncs in flight | It helps only on a disk that overlaps them, which one that is this slow from its load does not. The sync marker's proof allows one. |
| Logging grants before their polls come | The log then does not say whether a job was handed out. After a crash the next leader must wait out the lease of every queued job, or risk two holders. Telling a majority in memory would mend that, but is a second replication protocol beside Raft, with its own recovery. |

The brief's faults are crashes, pauses and lost networks, and under overload it lets assignments wait. Tamp reports an entry that has waited 450 ms as [throttling](../../docs/limits.md#throttling), and loses no result.
One slow disk of three delays nothing: `TestJobsStartWithinASecondBesideOneSlowDisk`.
