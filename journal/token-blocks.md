# What the catalog keeps of a block of tokens

**Decision (stands).** A block is one record: a range of counters, an owner and a deadline. An unspent token has no lease and no table.
It names its table, and the revision of the table's options, when it is first heard of.

| Option | Result |
| --- | --- |
| A lease for each token, opened in bulk | Saves the round trip, but not the apply, and an idle client would hold thousands of leases. |
| A block for each table | A writer of many tables would take a block as often as it now takes a lease. |
| A block for each shard | Chosen. |

Blocks are never renewed. One lasts four leases, and then its unspent tokens close as late. A slow ingest renews its own token, which makes it an ordinary lease.

**Cost.** The catalog does not know where an unspent token may have uploaded. So backups' holds and the orphan sweep must take it for an open ingest of every table in the shard.
