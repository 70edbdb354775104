# A cut-off reader's snapshot outlived its pin

**Found by** a model, as a tester of the Go client, with a proxy between a reader and the coordinators.

**How it showed.** The snapshot's files were deleted, and 10 s later its `Context()` was still live. Python's snapshots had the same gap.

**Cause.** Only a verdict ended a lease. That suits a job, whose result is fenced, but nothing fences a read.

**Fix.** A pin is safe until a lease after its last answered renewal was sent, or until the delete delay after it was asked for, which its lease now gives.
Past both, Go's context ends with `ErrLeaseLost` and `ErrCutOff`, and Python refuses to read until a renewal succeeds.

**Cost.** A reader cannot tell a cut from an outage, so one that is older than the delete delay now ends in an outage that is longer than a lease.

**Tests.** `TestASnapshotEndsBeforeItsFilesCanGo`, and Python's `test_a_snapshot_whose_pin_cannot_be_renewed_is_lost_in_time`.
