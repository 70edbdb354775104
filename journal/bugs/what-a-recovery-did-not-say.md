# What a recovery did not say

**Found by** models: the first by testing, and the second by reading.

**Problems.** Status warned of the ingests that a takeover had left out, but not of other changes, so an acknowledged drop was undone in silence.
And if the answer to a takeover or a salvage was lost, the retry found nothing to do, so nobody heard which files or ingests had been given up.

**Options for the report.** A node's memory does not survive its crash, which is the likeliest way to lose an answer. One report in shard 0 would need a further step after the others, which can be lost too.

**Fix.** Status and `tamp_lost_changes` count the list that a salvage prints. From level 5, each shard keeps its part of the last report, in the same entry that does the work.
A client gives each request a number, so its retry gets the whole report. If the client died too, `tamp takeover --last` and `tamp salvage --last` show it.

**Cost.** A shard keeps one report of each kind for a day. A takeover's is cut down to about 256 KiB, and says so.

**Tests.** `TestStatusCountsTheChangesThatATakeoverLeftOut`, `TestTheReportOfATakeoverOutlastsItsAnswer` and `TestTheReportOfASalvageOutlastsItsAnswer`.
