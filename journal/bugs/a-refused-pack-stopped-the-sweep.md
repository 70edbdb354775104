# One pack that could not be deleted stopped a shard's sweep

**Found** by a model.

**How it showed.** The store refused to delete one orphan pack, and no other orphan of the shard went.

**Cause.** A request in which nothing was deleted counted as an outage, and failed the sweep's batch at every try. A refused object of an ended edition likewise failed its pass.

**Fix.** Sweeps of packs and editions note each refusal and go on. Only a failed look at the chain stops them.

**Test.** `TestAPackThatCannotBeDeletedStopsNoSweep`.

**Cost.** None.
