# A leak of leases under many names stopped every table

**Found by** a model that tested the limits on leases.

**Cause.** Each table and client may hold as many as remain free. Twenty leaks, each taking half of the rest, leave none.

**Fix.** A reserve of 64,000 serves tables that hold under 16, for clients that hold under 1,024.

**No fix is possible** for leaks in over 4,000 tables of one shard, under many names, which use up the reserve. The next name in the next table holds nothing, just as an honest newcomer does, and memory is bounded: so both are served or both refused.
Jobs keep their own leases, and one credential is one holder. [The limits](../../docs/limits.md#throttling) say so.

**Tests.** `TestWithoutCredentialsALeakUnderManyNamesStopsNobodyElse`.
