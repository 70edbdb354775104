# The collector deleted on a check that was as old as its longest read

**Found** by a model, testing real programs behind a proxy that slowed the store's reads.

**How it showed.** A store was rolled back while a 40 MB output was read, and the round then deleted another table's inputs, which that store's only backup named. Members that froze during such a read, and thawed after an override had replaced them, deleted its live files. A pause of deleting was passed over for 98 s.

**Cause.** A round asked the guard, checked the outputs, and deleted. Once [every output was read](large-output-rots-behind-its-checksum.md), the middle step took minutes.

**Fix.** After the checks a round asks a quorum for pauses, and asks the guard again. It is given up if the incarnation, the accepted store or the delete delay has changed, since the guard passes any store that was just accepted. Three gaps of the same kind were closed with it: the later pages of a large deletion, a request that the store's client retries across an outage, and the expiry of a backup, which withdrew it before it checked.

**What remains.** A store that is swapped, or a process that freezes, between a check and the request that follows it. [That has no fix](store-swapped-under-a-delete.md).

**Cost.** For each round, one more read of a quorum and one more question to the guard, which is at least a listing. One listing for each further 1,000 objects, for each retry, and for each backup that expires.

**Tests.** `TestWhatChangesWhileAnOutputIsReadKeepsItsInputs`, `TestAPauseDuringARoundHoldsUpNoOtherTable`, `TestALongDeletionStopsOnceTheStoreIsAnothers`, `TestADeletionIsNotRetriedInAStoreThatCameBackAsAnother`.
