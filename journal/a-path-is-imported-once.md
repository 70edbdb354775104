# A path is imported once, for ever

**This stands, with one exception:** [an import that nothing has used can be undone](undoing-an-import.md), which frees its paths. Shard 0 also [no longer answers for the other shards](bugs/a-recovery-left-the-ledgers-at-odds.md).

**Problem.** Tamp's own names are unique because a token is in each. An imported name has none. If two tables, or a
dropped table and its successor, could hold one object, releasing it from one would delete it under the other. The rule has
to hold across shards, which share no log, and an interrupted import has to resume exactly. Only the chosen
options were built; the figures of the others are estimates.

**What to remember.**

| Option | For each path | Why not |
| --- | --- | --- |
| Nothing: look through live files and garbage | 0 | A scan for each batch, and a released path is forgotten while its delete may still be in flight |
| The path | Its length, up to 1,024 bytes, and a pointer | Not bounded |
| A Bloom filter | About 2 bytes | Refuses too many sound paths, and cannot tell a retry from a reuse |
| **A 64-bit hash, the table's id and a fingerprint of the run** | **36 bytes, measured** (`BenchmarkImport`); 24 in a snapshot | |

A collision can only refuse a sound path, and copying the object to another name gets round it. The chance of any among 20 million paths is
about 1 in 100,000.

**Where.** Hashing paths over the shards spreads the memory, but makes every batch a call to every shard. Instead, shard 0
remembers all paths. A table in shard 0, which is every table by default, imports in one atomic command. Another table first reserves the
paths there, and its own shard then remembers them too. A reservation cannot be taken back, since a delayed import may still be on its way, so the API first
judges the import by a read, and reserves only for one that would pass. A crash between the two steps leaves the paths
bound to that table, which is where the next try puts them.

**Resuming.** The first design was a counter and a chained hash in each table: "go on from run N". It makes the manifest's bytes
part of the state. A manifest that is written again in another order, or with the files that arrived since, could not be resumed, and each
reservation would be tied to an ordinal. With the run's fingerprint in the ledger there is no position to keep: a run is present or it is not. The one thing
that this loses, noticing a new run placed before an imported one, the command checks in its dry pass.

**A hazard found on the way.** An imported run becomes the newest of its cell. A writer that got in between two batches would have its rows hidden
by older ones. Refusing the rest of the import is safe, but strands it, because its first paths are spent. So there are two rules: ingests are refused while more
batches are to come, and, for a lease that was open before, an import is refused once the table has been written to.

**Speed.** A million files took 19 to 29 s on an overloaded machine. Parsing was the largest part of the client's time. Parsing on every
core took the dry run from 13.0 and 13.4 s to 8.6 and 9.7 s. It made no difference to the whole import that the noise let us see.
