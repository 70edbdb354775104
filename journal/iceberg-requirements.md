# Checking an Iceberg commit's requirements

**The problem.** An engine's commit says what must still be true of the table, such as "`main` is the snapshot that I loaded". The catalog checked only the table's UUID, so that appends never conflicted.
Two pyiceberg upserts of one new key therefore [both inserted it](bugs/iceberg-upserts-insert-twice.md). Five other kinds of failing requirement got 200, and the loser of two new columns got 400, which no client retries.

**What counts as a change of `main`.** Tamp makes a new snapshot after every merge and native append. An earlier trial that compared snapshot ids let 0 of 20 appends through beside a steady writer.
A merge changes no row. A native append has read nothing, so it can be ordered after the engine's commit. So only these count: another engine's append, a replacement, a drop of cells, and the removal of a file.
Retention, downsampling and deletions of rows do not count. They run as background work for hours, and would starve an engine that does not retry.

| Where to check | Outcome |
| --- | --- |
| In `tamp iceberg`, before the commit | Not built. Two catalogs can both pass the check, and then both commit. |
| A producer whose sequence each engine's commit raises | Not built. It is atomic and needs no level. But after a takeover, a salvage could not bring back an append whose sequence the new history has used. |
| Treat the claim of a snapshot's key as a lock | Not built. Writers would end each other's ingests, and a verdict is remembered for only ten minutes. |
| **A version in the table's state, compared when the commit is applied** | Chosen. The commit gives `read_version`, and the table keeps `guarded_version`. It needs level 5. |

A snapshot's manifest list records the table's version, so any catalog process can turn the requirement's snapshot id into a version.

**Repeats.** A request's first copy makes its own requirement false. So the catalog claims the snapshots' keys first, and answers a repeat with 200 before it looks at any requirement.
A transaction that is sent again with one more snapshot hears "unknown", since a 409 would have its writer append the first rows again.
A commit that only adds a column has no key. Its repeat cannot be told from a rival that adds the same column, so both get 409, as the specification says. Two that arrive together can both get 200, since the log takes an equal alteration for a resent one. A table with blind appends keeps the earlier answers.

**Columns.** A commit that only changes the schema is logged on condition of the table's revision, and judged again if that has moved. With rows, the columns travel in the commit itself.

**The cost.** Each append makes one more call to the cluster and two more requests to the store, for the manifest list. Concurrent appends by pyiceberg now conflict, as on any catalog, and it does not retry. Trino does.
`--iceberg-blind-appends` turns the check off, and tables from before level 5 stay so until `tamp upgrade defaults`.

**Not done.** A plan with no snapshot id is still refused. The engine would read the newest files by the columns of its own load, which may be of an earlier table of that name.
