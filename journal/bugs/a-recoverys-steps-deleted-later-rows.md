# A recovery's steps deleted later rows

**Found by** a model. A user was deleted, and then written anew. After a restore the operator followed the command: the writer replayed, and the deletion was repeated. That took the new row too, and its sequence was used.

**Cause.** The command and the manual put the replay first. A deletion covers all that was committed before it.

**Fix.** Lost deletions, drops and imports now come first, with writers stopped, and the hazard is named. That order loses no row. Rows from between the restored state and the deletion come back with the replay, unless the operator replays only that far first. Tamp does not tell how far that is: it would have to record the producers' sequences with each deletion. Nor does it hold back a writer that replays by itself.

**Tests.** `TestLostDeletionsAreRepeatedBeforeWritersReplay`.

**Cost.** None.
