# Clients' leases could leave jobs none

**Found by** a model that read the limits on leases. A test of one shard then showed it.

**Cause.** Clients are admitted up to 464,000 of a shard's 500,000 leases. But up to 200,000 tokens of blocks, taken earlier, become leases with no admission, and jobs were held to the total.

**Fix.** Jobs have 36,000 leases, whatever clients hold. No cost was expected, or measured.

**Test.** `TestJobsStartHoweverManyLeasesClientsHold`.
