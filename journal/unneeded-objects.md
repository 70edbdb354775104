# When an imported object may go

**Decision, which stands.** An imported object passes the collector's usual checks, and is then listed for an operator to release. Tamp never deletes one by itself.

**Problem.** Tamp must not delete an object that it did not name unless an operator asks. The operator needs a list that is safe to act on
with any tool, and a release must not get round the delay, pins, backups or the check that outputs exist. The options were weighed on paper.

| Option | Why not |
| --- | --- |
| List an object as soon as it is replaced | An operator who deletes from the list breaks pinned readers, and loses rows if the output never reached the store |
| Leave it in the garbage log until it is released | The log is a queue, so one such record blocks all behind it. Holding it instead makes the collector check its outputs for ever. |
| A switch, "delete imported objects of this table" | It also covers objects that nobody has looked at, and a delayed retry can turn it on again |
| **Let it pass through the collector without its path, and keep what comes out** | |

The collector does all its usual checks on the record and is not shown the imported paths. When its report is applied, those paths move to a second log. A
release moves a prefix of that log back into garbage under another origin. The collector needed one changed line, to count a record without paths towards
a round's size, and backups, written at the same time, needed none.

The price is a second delete delay after the release. It buys a second check of the outputs, which may have been lost in the weeks between.

# Jobs from an engine's planner

**Naming the inputs.** Positions alone looked enough, as they are for Tamp's own grants. They are not for a request that can be late: a job's output takes
its first input's position, so a retry of a one-run job would rewrite the output, and a stale plan would merge runs that it never saw. Each input also gives one
path, and paths are never reused.

**Why the switch is required.** Submitting beside Tamp's planner would be safe, since both end in the same reservation. But the dispatcher assumed that
a grant which loses a race leaves no reserved run in its middle, and would have lost track of the runs after one. One planner at a time is also easier to explain.
