# A file that was written for old format options committed under new ones

**Found by** two models, which tested the core and the clients on real processes.

**How it showed.** A block's token that had been renewed committed after its table's options changed. So did any token of a Parquet table whose column went from `INT64` to `DOUBLE`,
and the file was quarantined by its first merge.

**Cause.** Only an unspent token was compared with the options, and every change to a Parquet table's, except of the order, was taken for added columns.

**Fix.** From level 2 every change of options makes the table's open ingests late, unless the door has found that the new ones extend the old.
The door logs the revision that it judged. Judging in the apply was rejected, since a later release's rules for types would replay the log otherwise.

**Cost.** An admin's change of options reads the table first.

**Tests.** `TestScripts/stale-ingests.txt`, `TestOnlyAddedColumnsLeaveAnIngestOpen`.
