# Giving up took writes that only waited for others

**Found by** a model, in seed 301031177 of `TestDisasters`.

**How it showed.** Two takeovers had left out writes to one table. A salvage stopped in the first list, and said of the second only that it waited. `--give-up` forgot both, though `--undo-deletions` would have let the second in.

**Cause.** Consent was judged for each list by its own first obstacle, which no report had shown.

**Fix.** A run gives up only in a table's first list. A later one stops, and shows its obstacle.

**Cost.** One more run for each further list.

**Test.** `TestGivingUpSparesTheWritesOfALaterTakeoverWhoseObstacleNoReportHasShown`.
