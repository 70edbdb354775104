# A purge that was cancelled waited for a whole period

**Found by** a model that tried to break [the sinking of tombstones](deleted-rows-beyond-a-purges-reach.md) on real processes.

**How it showed.** The purge of a row above a quarantined run went to a worker that hung, and the operator cancelled it. With a period of 20 s, the row stayed for 36 s beside idle workers, and `tamp status` showed no purge to come.

**Cause.** Each sinking is tried once in a period, and counted as tried from its grant.

**Fix.** It counts from its merge's last step. A merge that is given up, for whatever reason, has none, and is planned again at once. The status now looks for tombstones that must sink, too.

**Cost.** None known.

**Tests.** `TestATombstoneSinksOnTimeThoughItsJobWasCancelled` and `TestExplainForetellsASinking`.
