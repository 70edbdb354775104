# A replaced cluster gave offsets from its dead history

**Found by** a model that tested the unchanged programs.

**How it showed.** After a restore elsewhere, the old machines returned. They refused a scan, but `tamp table offsets` there said 200 for a log of which the real cluster had 101. Whoever trims a log by that answer loses records.

**Cause.** There were three guards for reads. That for lists of tables let the phases Lost and Halted pass, and a shard in those phases needs no store lease. The dry run of an import had no guard.

**Fix.** `withTables` is the only guard, and refuses whatever a listing refuses. Every read of tables or backups goes through it. Status, credentials, settings and the calls of a recovery do not.

**Test.** `TestEveryReadIsRefusedWhileAnotherClusterMayHaveTheStore`. It fails for a new call until that is classed as a read or not.

**Cost.** `tamp table list`, `tamp jobs` and the like no longer answer in a cluster that has lost its store.
