# A move straight after `--accept-store` undoes an override's acceptance (open)

**Found by** a model that tested real processes, in 3 of 3 runs. One run of 5179be2 passed.

**How it showed.** Both commands succeeded, but backups and deleting stayed stopped, and status asked for the acceptance again. With 5 s between them it holds.

**Likely cause.** The acceptance is a record in the old store, which a shard carries over only once it has acted on it.

No fix was tried, and there is no test.

**Ended by [the chain](../taking-over.md).** The notes and flags above are gone, and `internal/proof/disaster` has the case as a test of the right outcome.
