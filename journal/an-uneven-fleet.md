# An uneven fleet, and who is believed

**Decision, which stands:** a job that is too large for its workers is made smaller, by runs and then by keys. One that needs more memory waits for a worker that has it.
Failures only get a run *suspected*, and it takes a worker that has just committed to have it *quarantined*. A straggler is asked to make way, and never forced.

## The problem

Models tried the third release on workers that were not alike.

- With SIGTERM every 3 s, a merge of 5 s was handed back and begun again without end. Status showed nothing.
- Small workers failed one merge 26 times, and wrote three times its bytes.
- Four expected failures showed broken workers getting sound runs quarantined. [Three](bugs/broken-workers-quarantined-sound-runs.md) [earlier](bugs/broken-workers-were-believed-too-soon.md) [fixes](bugs/one-job-workers-never-got-a-run-quarantined.md) had each added a rule about whom to doubt, and each rule had a case against it.

## Suspected and quarantined

The first of those entries proves that a leader cannot tell "every worker is broken" from "every run is bad", and concludes that it must quarantine in both. The proof holds, and the conclusion does not.
A quarantine did three things: it let the rest of the cell merge, it called the file bad, and it put off the next try for ten minutes. Only the first is needed in both cases.

So the first is now done on any evidence, and the other two on a control: a worker that has committed, and has since failed only jobs that share this run. A worker that has just committed is given a suspected run before any other job.
That replaced the rules about workers that come back, and about the latest commit. A lease that runs out is never such evidence, since a preempted worker leaves the same record as one that the file killed.

| Option | Why not |
| --- | --- |
| Wait for a sound worker before setting the run apart, as before | The waiting job holds its run, which stops the cell's quiet merges and purges. It needed a way out for workers that do one job each, and that was the hole. |
| Count a failure once its worker *next* commits | In a quiet cluster the last event is the failure, so nothing would be confirmed. |
| Give each witness a control job, such as rewriting a neighbour | It rewrites sound files only to choose a word in status. Not built. |

**What has no fix.** With no commit in ten minutes, two workers that name one file, and have failed nothing else, are believed. Two sound workers at a damaged file leave exactly that history, and the manual promises them a quarantine.
So a new fleet that calls every file bad gets one run quarantined for each pair of its workers, and the rest suspected. Likewise a worker that breaks just after a commit is believed about one run.

**Cost.** Broken workers now get runs suspected where those used to stay failing, and a sound worker rewrites each once. Where every worker does one job and leaves, a bad run stays suspected for good. It can be mended all the same, and raises the same alert.

## Jobs that are too large

**A wrong guess:** that halving a job's runs is progress. It ends the reproduction, whose time goes on requests. Where time goes on bytes, the two halves' outputs are as large a job as the first. That was split into two rewrites of one run, which passed, and was then planned again.

So a job of two runs becomes a merge in parts, of a third of its size. The planner knows keys only where files begin, so it first has the larger file rewritten with a small target size, as it already did for full runs.
A job is narrowed only if the plan for it has smaller parts. Otherwise it stays, and is listed as failing.

Only an attempt that had renewed with progress counts as interrupted. That needs nothing of the worker, and leaves out declined polls. A worker that lives under a third of a lease is not noticed.

Each new merge starts at the policy's size, and finds out afresh. Remembering a size for each table was not tried. A fleet that is always short-lived should lower `--full-run-size`.

## Memory

Estimating a job's memory from the catalog was rejected: it depends on row groups, dictionaries and the largest row, which only a reader of the files knows. So the first worker finds out, and a job costs each size of worker at most one refusal.
The figure is in the job's record, and so outlives a leader. It is in the offer too, so that small workers do not ask in vain.

**A wrong guess:** that a job could wait 5 s for an unknown larger worker. It holds its runs meanwhile, and in 3 of the simulator's 60 seeds a job of its neighbours started late. It now waits half a second, in which any idle worker asks.

## Stragglers

Two attempts at once, of which the first to commit wins, would never waste the slow one's work. But promise 7 says that a job is not reassigned before its lease ends, and taking the lease away breaks it too.
So the leader advises, and the worker hands the job back. If it was the job that was slow, that wastes one attempt. A worker that has died still costs a lease.
The gain on real processes was not measured. A trial that cancelled by hand ended a drain in 11 to 13 s, against 17 to 19.

## Tests

`TestAnUnevenFleet` in the simulator, `tamp-lab chaos --uneven`, `fleet_test.go` and `failures_test.go` in the planner, and `TestAMergeThatOutlastsItsWorkersMakesProgress` on a real node.
