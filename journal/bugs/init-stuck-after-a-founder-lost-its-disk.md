# An interrupted init could not be finished once a founder had lost its disk

**Found by** a model that read [the record of founders](init-made-a-lost-shard-anew.md) while it tested interrupted inits. A test with several servers then showed it.

**How it showed.** The repeated init was refused, as if the cluster had been made, and no shard ever started. No data was at risk.

**Causes.** With more members than replicas, the founder joined again with no record, and so said that init had reached everybody. With as many, the client took an empty member before a founded one for proof that init had ended.

**Fix.** A founder that joins takes over its peer's list of the members that init has yet to reach. The client counts init as ended only if it has reached the last member, or a shard has run.

**Cost.** Such a founder starts no replica until all the other members are up, like its peer.

**Test.** `TestAnInterruptedInitIsFinishedThoughAFounderLostItsDisk`.
