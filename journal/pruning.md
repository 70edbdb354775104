# Pruning

A one-hour SQL query on 30 days of three tenants opened all 2,160 files. Listings knew only cells and raw keys, and DuckDB's view opened every file before it saw a query.
Deletes by predicate and Iceberg's planning needed the same judgement of a file.

## One form for values

A predicate is checked against the schema once, and becomes a *condition*: for each test, sorted edges in a form that compares as bytes. A value passes if an odd number of edges are at or below it.
So ten operators are one binary search, for rows, bounds, keys and cells alike, and the catalog needs no schema.

| Choice | Instead of | Why |
| --- | --- | --- |
| Integers of any width have one form | The keys' encoding | That differs for unsigned integers and wide decimals, and a column that is no key may widen from one to the other. |
| Bounds name their column and its type | Field ids | An id is not final until its column is declared, and an admin may give a column another type. A time's bounds take 21 bytes and its name. |
| Go takes bounds from the statistics that it writes anyway | A pass over the values | It costs a merge nothing for each row. Imported files get none, since some writers' statistics are false. |

## Finding cells

The listing asks the condition for the next cell that can match, and seeks there. Integer partitions are in the order of their labels, so lists of them become labels first.
[The figures](../docs/performance.md#filters) are the same at one and ten million files (21 and 20 ms), since a listing costs a seek for each partition. Without seeking, it reads every record, at 0.45 µs each.

That is what a filter on keys or bounds alone still costs: 4.5 s for ten million files, against a target of 100 ms. Bounds in the index's entries would help only a column that follows the order of cells, so they were not built.
Such a search at first sent nothing while it ran, which a client takes for a dead node. It now sends an empty part four times a second.

## SQL's filter comes after the snapshot

| Option | Outcome |
| --- | --- |
| Python judges the files | A second copy of the rule, with its cases for NaN and newest wins. Not built. |
| List again with the filter | Gives a later version than the snapshot's. Not built. |
| Send the snapshot's records back, to `PruneFiles` | Chosen: 0.17 to 0.29 s for the query above, against 3.8 to 5.3 s. It grows with the snapshot's files. |
| The caller gives `where=` | Also built: 0.07 to 0.13 s, and it lists only those files. |

pyarrow cannot show an expression's parts, except in its pickle. Any part that is not understood there prunes nothing.

## What failed

- Showing DuckDB a column of milliseconds as microseconds lets it hand on exact filters. But pyarrow then cannot compare a literal with a row group's bounds if both zone and unit differ. Literals now get their column's zone.
  Nanoseconds, and milliseconds with no zone, are still not pushed down, since DuckDB would cut the literal or show another type.
- pyarrow fails at any filter on a UUID that has statistics. `where=` filters those in memory.
