# A lone replica took a damaged last record for a torn write

**Found by** a model that read the journal, and then flipped a bit under a real process.

**How it showed.** After a crash and a reboot, the node served without its last acknowledged commit, and said nothing.

**Cause.** Only the marker, a later record or a clean stop showed that a record had been synced.

**Fix.** With one replica, each write syncs the record's number in `log/synced` after the record and before any answer. A log that ends before that number has lost a change: the node says so and waits for an override.
A torn record never has its number there, so that node restarts unaided.

**Cost.** A second sync for each write of the log, with one replica only.

**Rejected.** A mark behind the record shares its page, so one bad sector would take both, and the last release would read it as damage. An unsynced mark is lost by the very power cut that it is for.

**Test.** `TestALoneMemberTellsADamagedLastRecordFromATornOne`.
