# A merge started late after its input's fourth attempt

**A false alarm**, which a model found and another traced. At 25aa3f8d, seed 26 of `TestSlowChecksBesideChangesOfLeader` breaks promises 9 and 13.
A job commits on its fourth attempt. The merge of its output with one other run is granted 1.18 s later, beside idle slots, and just after the table's next `BeginIngest`.
Another table's jobs were failing meanwhile, and the same table got two other jobs in between.

A missed timer was suspected. Prints in that commit showed that another job held the cell's oldest run until 0.2 ms before the grant, and a quiet cell waits for that.
That job had failed 2.5 s earlier, while a worker was dead. That fits a second attempt, granted to that worker, and its lease of 2.4 s.
So it is [an attempt that nobody heard of](the-checker-misses-an-attempt-that-nobody-heard-of.md).
