# An outage of the store was told as ended

**Found** by a model, using the dashboard in a browser. Three events said that the warning had ended while the store was still down.

**Cause.** A warning's subject included its list of shards, which grows during an outage.

**Fix.** The subject leaves that list out.

**Test.** `TestAnOutageThatSpreadsToMoreShardsHasNotEnded`.
