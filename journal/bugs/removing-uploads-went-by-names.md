# Removing uploads deleted objects that only looked like one

**Found by** a model, comparing promise 11 with the reference.

**How it showed.** `tamp salvage --remove-uploads --yes` deleted a file such as `2026-report.csv` that someone had put in a table's folder.

**Cause.** A sweep takes only the tokens that this epoch issued. The removal took every other number for an earlier epoch's token.

**Fix.** It deletes only under the tokens of an epoch that the shard knows: its own, and those of any history that it has replaced. From level 4 each range is recorded as its epoch ends. Below that, the last 64 epochs that had an ingest are known.
Epochs begin at random counters, at least 2^40 apart. Each owns 2^32 beyond its last known token, since a restore knows nothing of the last seconds.

**Cost.** The uploads of a copy that never had the store, and never took over, are only counted. So are those of other epochs from before level 4. `tamp verify` names them, for the operator to delete. The simulator no longer demands that those go.

Having each copy announce its epoch in the store was rejected: a copy must write nothing there, and a rollback would take the announcement.

**Test.** `TestRemovingUploadsDeletesNoObjectThatOnlyLooksLikeOne`.
