# The safe defaults were a mark that could be lacked or lost

**Found by** a model. Until someone ran `tamp upgrade defaults`, an upgraded cluster left windows out of listings, let upserts insert a key twice, and showed engines files that they misread. A restore of an earlier backup then took the marks away again, and status said nothing.

**Cause.** The refusals were opt-in, so that an upgrade would stop no program, and a rewind copied each table's old spec.

**Fix.** From level 6 the refusals follow the level. A listing and `GetTable` derive `safe_refusals` from it, and nothing is stored for a table. Only the spanning of keys stays a table's choice, since a user's own reader could miss rows, and a rewind keeps that mark. `tamp upgrade finish` first names what will be refused.

The demand for `inputs_hash` is a record that the shard sets as it reaches level 6. To ask only the level would have been simpler, but about 90 places in tests commit results by hand to bare catalogs.

**Tests.** `TestAnUpgradedClusterRefusesDoubtsAtOnceAndChangesOverByOneCommand`, `TestFromLevel6AResultMustNameItsInputsAlsoAfterARewind`, `TestARewindKeepsATablesSafeDefaults` and `TestATableFromBeforeTheSafeDefaultsTakesBlindAppendsOnlyBelowLevel6`.

**Cost.** After `tamp upgrade finish`, workers of the first three releases are refused, and so are doubtful ranges in tables that give no length of windows. An earlier release's `tamp iceberg` does not know the new field, and still appends blindly.
