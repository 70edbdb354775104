# A member that had the store was not used

**Found by** a model that tested the unchanged programs.

**How it showed.** The store refused two members of three. The third was far away, and stood back. It renewed the store lease, so commits went on and none was saved. In another cluster, a member with no replica refused to look at the store for the others, and the lease ended.

**Cause.** The balancer gave no shard to a slow member, whatever the reason for the move. A member without a replica has no settings, and so could not tell that the look was at its cluster's store.

**Fix.** A member that cannot save gives its shards to a slow or distant one, if no better one can save. A member without a replica asks for the settings.

**Test.** `TestADistantMemberLeadsWhileOnlyItCanSave`. The spare member's look was checked only on the real programs.

**Cost.** Commits take the distant member's round trip meanwhile.
