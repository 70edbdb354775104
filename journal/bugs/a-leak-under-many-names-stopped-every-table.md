# A leak of leases under many names stopped every table

**Found by** a model that tested the limits on leases.

**Cause.** Each table and client may hold as many as remain free. Twenty leaks, each taking half of the rest, leave none.

**Fix.** A reserve of 64,000 serves tables that hold under 16, for clients that hold under 1,024.

**What remains.** Leaks in over 4,000 tables of one shard use up the reserve.

**Tests.** `TestWithoutCredentialsALeakUnderManyNamesStopsNobodyElse`.
