# A merge started late after its input's fourth attempt

**Open, and the cause is unknown.** At 25aa3f8d, seed 26 of `TestSlowChecksBesideChangesOfLeader` breaks promises 9 and 13.
A job commits on its fourth attempt. The merge of its output with one other run is granted 1.18 s later, beside idle slots, and just after the table's next `BeginIngest`.
Another table's jobs were failing meanwhile, and the same table got two other jobs in between.

The dispatcher has since been rewritten to plan from the catalog's index, and the seed passes. But seeds shift with the code, so that shows no fix.
A missed timer for a quiet cell is the first thing to look for.
