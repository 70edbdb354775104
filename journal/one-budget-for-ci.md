# One budget of cores for CI

## The problem

CI refused a piece of work for two failures that came by chance, and a later run failed in a third test. Its eleven checks started at once, and the load average reached 160 on 32 cores.
Four copies of `spread` each saw the same idle cores, and counted only their own starts. Each also ran four tests whatever the load, and one test can be eight clusters. Two checks had no gate at all.
`TestEveryScenarioRunsAndVerifies` failed then, and the log's last lines named no cause. At about 20 runnable threads for each core, a model saw eight of its subtests fail by timeouts. So starvation is the likeliest cause, and not a proven one.

## The options

| Option | Verdict |
| --- | --- |
| Run the checks in stages | Not built. Each stage would end with a few tests of five minutes on an idle machine. At the crowded times of then, four stages came to 60 minutes. |
| Longer limits, or a second try | No. Both hide real faults. |
| One budget that every check's `spread` shares | Chosen |

[The budget](../scripts/spread/budget.go) is 70% of the cores. A test is charged, for as long as it runs, what it used on average in its last run. A test that starts a cluster in each parallel subtest is charged at least a core for each, or three under the race detector.
My first version started tests strictly in turn. A third large test then kept every small one out for minutes, with a third of the budget unused, so small tests now pass it.
A test also waits while the measured load is over the budget. The README's test command and `tamp demo` cannot be spread, so no other test starts while they run. The simulator, lint and the compilers have no bounds in real time, and run under `nice`.

## The other failures

- `TestEveryScenarioRunsAndVerifies` failed again under the budget, beside other work, and this time the log named its subtest. [The lab paused merging before any job had ended](bugs/the-lab-paused-merging-too-soon.md). That subtest came with the refused work, so it may be what CI met then.
- [A forked child kept a closed listener open](bugs/a-forked-child-kept-a-closed-listener.md).
- The writers of `TestAggregatesMatchOnEverySnapshotUnderFaults` had once reached 4,967 batches, where 320 are usual. Its checker worked out each batch's totals in one thread, which two writers can outrun, and it now uses a pool of processes.
  **I did not reproduce that.** On a busy machine the old checker passed with 152 batches, and the new with 198. Acknowledgements were at most 1.6 and 1.9 s apart, so neither run had a stall. The test now logs that pause, which will tell the two causes apart.
- `test_a_client_says_that_it_waits_for_the_store_lease` was served 2 s after it had sent its store SIGSTOP, under a lease of 2 s, at a load of about 300. It did not wait for the pause to take hold, and now does. I took that for the cause, and did not reproduce it.
- The first full run after the fixes failed in fifteen tests. Two had found faults in new fixes: a job's files were moved in place of a merge too readily, and members compared their stores too often for an idle cluster.
  The others were tests or the simulator's checks that the fixes had outdated, or seeds that no longer reached a state. A second model read each change to a test of faults.
- A test's store freed its port when it was killed, and all such stores have the same keys. The test now holds the port. No failure has been traced to that.
