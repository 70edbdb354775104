# `tamp recover` never reached tables past the first 500

**Found by** a model. While 500 tables of a shard waited for a replay, a table that could be rebuilt stayed unreadable.

**Cause.** A check lists 500 tables for each shard, and the command rebuilds those that are listed.

**Fix.** A full list makes room for a table for which a rebuild can do more. 500 tables that are only thought to be rebuildable would still hide others.

**Tests.** `TestAFullListOfLossesMakesRoomForATableThatCanBeRebuilt`.

**Cost.** None.
