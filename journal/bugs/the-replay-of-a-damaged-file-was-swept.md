# The replay of a damaged file was swept

**Found by** a model. A writer's file had a flipped bit. The rebuild asked for a replay, and the sweep deleted that replay's upload within seconds, so the repeated rebuild failed.

**Cause.** The sweep spares a table's orphans only while a live file is missing or has another size. It reads no file.

**Fix.** A rebuild that leaves a damaged file pauses the table's deleting, and says so. If its caller may not do that, it fails, and names the command for an admin. To keep every duplicate's uploads for the delete delay would only have given the operator ten minutes.

**Tests.** `TestARebuildKeepsTheSweepFromTheReplayOfADamagedFile`.

**Cost.** An operator must resume deleting afterwards.

**A replay before the first rebuild** was still swept, since nobody had told the cluster of the damage. A replay nearly always has its original's size. So before the sweep deletes an orphan, it now [checks the earlier live files of that size](../../internal/chores/collector/replays.go), and keeps the orphan if one is damaged (`TestAReplayOfADamagedFileStaysThoughNobodyKnowsOfTheDamage`).
That costs about one check for each replayed file, and a second walk through a table that has orphans. It does not help a replay in a pack, or one of rows that have been merged since. Nor does it look past the latest nine files of that size for one orphan, which a model showed with batches of one size. To let every replay take its original's place would need no check, but would cancel the cell's merges each time a writer restarts.
