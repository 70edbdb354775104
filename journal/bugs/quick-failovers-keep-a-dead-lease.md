# Quick failovers kept a dead worker's lease alive

**Found by** a model that read the journal. A test of the shard's step machine then showed it; no real cluster has.

**How it showed.** With a new leader every 50 ms, a lease of one second was still open after four.

**Cause.** There were two. A new leader expires nothing for 250 ms, while doors resend. And an idle leader first logged the time after 200 ms, so shorter terms moved shard time on by nothing.

**Fix.** A leader logs the time 25, 50, 100 and 200 ms into its term. A replica adds up its terms that ended within the grace. Once they make a second, it expires at once the leases
that were overdue through all of them and that no door spoke for. Ending the grace as soon as every door has been heard was rejected: a dead door is never heard, and a large resend comes in several messages.

**Cost.** Up to three more empty entries in each term. The sum is in memory, so it does not help if every leader's process also dies within 250 ms of its election, time after time.

**Tests.** `TestQuickFailoversKeepNoDeadLeaseAlive`; `TestQuickFailoversMakeNoWaitingResultLate` guards promise 8 against the fix.
