# An open snapshot of a backup lost its files

**Found** by a model.

**How it showed.** The backup expired during a read that outlasted the delete delay. The read failed, and in Go the snapshot's context did not end.

**Cause.** Both clients took no pin for a backup, though the manual promises that any snapshot's files stay until it is closed.

**Fix.** They pin the backup's table by its id. A backup can be read while that table's shard is down, so a pin that cannot be had does not stop the snapshot. Go's client goes on asking, takes a new pin at the old one's maximum age, and ends the context if the backup has gone by then.

**Test.** `TestASnapshotOfABackupKeepsItsFilesUntilItIsClosed`, `TestASnapshotOfABackupEndsOnceItsPinAndTheBackupHaveBothGone` and `test_a_snapshot_of_a_backup_outlives_the_backup`.

**Cost.** One more listing and a pin for each such snapshot, which also holds back the table's other garbage. With the shard down, Go waits 2 s, and Python for its timeout and then goes without a pin. In Python the snapshot now ends at a pin's maximum age, as any other does.
