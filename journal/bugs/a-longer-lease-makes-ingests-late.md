# Raising `--lease` made healthy ingests late

**Found by** two models, which tested the core and the clients on real processes.

**How it showed.** After the lease went from 10 s to a minute, a Go writer's ingest said a minute, was renewed by that, and was late after 10 s.

**Cause.** The client gave a token from an old block its table's new duration, while the catalog kept the block's.

**Fix.** The duration is part of what blocks are for, like the incarnation and the store. The client drops those of another, and takes no such block.

**Cost.** After a change of the lease, the first ingests take a call of their own.

**Test.** `TestATokenIsRenewedByTheLeaseOfItsOwnBlock`.
