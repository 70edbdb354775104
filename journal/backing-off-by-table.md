# The leader backs off from a worker in one table

**Decision, which stands:** after 20 failures in a row, the leader keeps that worker from the *failing jobs* of the tables that it fails in, with a pause that
doubles to 4 s. It leaves their other jobs to other workers for 150 ms, and then gets them. The worker itself holds back only from a store that is down as a whole.
At first the pause covered all of a table's jobs, which [broke promise 9](#a-sound-job-in-a-failing-table).

## The problem

A worker that failed 20 merges in a row held back as a whole ([workers hold back](workers-hold-back.md)). It cannot tell whether it is
broken or has met tables that nobody can merge. Twenty tables with a failing merger kept a sound table's job waiting for 33 s, on idle slots.
One archived object in each did the same, since a refused read was taken for an outage.

## Options

| Option | A sound table's job | A broken worker |
| --- | --- | --- |
| The worker's gate | Waits one pause for each failing table ahead of it: 33 s | One failure in 2 to 4 s |
| The gate, with pauses of 0.4 s | Waits 0.4 s for each table that has yet to fail. Not built. | Spends attempts ten times as fast |
| The leader slows a failing table, for every worker | Starts at once | Slows sound tables for the sound workers too. Not built. |
| **The leader backs off from each pair** | Starts at once | One failure in 4 s for each table, and the retry goes to another worker |

A claim that passes over such a table is told so, and its door offers that shard's jobs to other sessions for 100 ms. Otherwise the door would
ask again at once, for ever, and never reach the other shards. An attempt that fails is also charged at least a second of its table's
[share of slots](sharing-slots-by-time.md), which puts failing tables behind sound ones.

## Who is at fault

Only a job's own faults may lead to quarantine, so the worker looks into the others before it reports them.

- **One object or the whole store?** It writes one byte under its lease's prefix, and reads that, the input and that again. Status codes would
  not do: a store that is out of order gives 403 too, and a bad disk under one object gives 500.
- **The job or this machine?** A shortage of disk, memory or descriptors is the machine's. So is any error from a local file, if a new
  temporary file cannot be written either.
- **Too large a result** is nobody's. Merging again in the same attempt would leave the first outputs under a token that commits, so the next
  attempt gets a larger target size instead.

- **One table or the whole store?** If its own byte cannot be written either, it asks for an object beside the tables' folders, which nobody has written. A store that says
  "missing" or "not allowed" is up, so the worker does not hold back, and the leader's backoff applies. Before this, a table whose whole prefix was refused delayed the others by up to 4 s.
  Dropping the worker's gate would have been simpler, but a real outage would then cost an attempt for each waiting job, and one in 4 s for each pair of a worker and a table.

## A sound job in a failing table

With the pause on all of a table's jobs, a table with one failing cell kept its sound jobs waiting for up to 4 s beside idle workers. Promise 9 was reworded to excuse that, and now has its first wording again.

The leader cannot know that a job will fail before it has been tried, so every job must get a first attempt. A job counts as failing once it has failed twice, or once on a worker that is
backing off from its table. One expired lease does not count, or promise 7 would break in the same way.

The price falls on a broken worker beside a backlog. It used to fail one job in 4 s, and now fails each waiting job once, which is one of the five failures that split a job.
It still gets none that a sound worker takes within 150 ms. In `TestABrokenWorkerCostsABacklogOneAttemptForEachJob` it has under 40 second attempts in 30 s, and no job is split.
