# A pressed table lost its timer for quiet

**Found by** a model, in seed 301130694 of `TestSeeds` at b811b098.

**How it showed.** Two small runs above a failing job did not merge when their cell fell quiet, though slots were idle. A new leader granted that job at once, over 2 s late.

**Cause.** In a table above `--max-backlog`, the rules for a quiet cell are tried early, and then struck off. But the rule for the runs above a job applies only to a cell that is really quiet, and by then the cell had no timer.

**Fix.** A cell that passed over that rule keeps its timer, and is tried again.

**Cost.** One more look at such a cell.

**Test.** `TestRunsAboveAJobMergeOnceQuietThoughTheirTableWasPressedBefore`.
