# The replay of a damaged file was swept

**Found by** a model. A writer's file had a flipped bit. The rebuild asked for a replay, and the sweep deleted that replay's upload within seconds, so the repeated rebuild failed.

**Cause.** The sweep spares a table's orphans only while a live file is missing or has another size. It reads no file.

**Fix.** A rebuild that leaves a damaged file pauses the table's deleting, and says so. If its caller may not do that, it fails, and names the command for an admin. To keep every duplicate's uploads for the delete delay would only have given the operator ten minutes.

**Tests.** `TestARebuildKeepsTheSweepFromTheReplayOfADamagedFile`.

**Cost.** An operator must resume deleting afterwards. A replay that comes before the first rebuild is still swept.
