# The Python client

**Decision, which stands.** A snapshot's schema comes from the table's declared columns, and DuckDB hands pyarrow only the filters that both read alike.

All timings are from a 32-core virtual machine with a load average over 100, against `tamp up` on 16 of its cores. They are single runs or small medians.

## Where a snapshot's schema comes from

Files of one table differ in columns, and pyarrow takes a dataset's schema from its first file, which silently hides a column that was added later.

| Option | Cost |
| --- | --- |
| Read every footer and unify | A request for each file before any query, and no schema for an empty table |
| Read footers until every declared column is seen | Cheap, but the first type seen wins: `dictionary<int8>` cannot hold another file's 300 strings |
| Parse the table's declared type text (chosen) | No request. It loses Arrow's dictionary and large types, and needs a parser of 50 lines. |

Only the third was built. A test writes the dictionary case.

## DuckDB gave wrong counts through pyarrow

The fault test passed at once, and its aggregates had no floats. We then ran six filters on each of about 30 types, once through the dataset and once on a copy
inside DuckDB. `f32 > -0.0` counted 83 rows against 114, and `f64 > 0` 60 against 93. DuckDB 1.5.1 hands the filter to pyarrow, where NaN is not above zero.
Filters on a JSON column failed outright. Turning pushdown off would lose the skipping of row groups, which is what sorted files are for. So the view wraps
only columns that hold floats or extension types in an expression, which DuckDB does not hand on. The price is no skipping by a float column.

DuckDB's own S3 reader is an extension that it downloads, so it could not be tested here and is not used.

## Sorting was two thirds of a large append

Five million rows (114 MB; a string of 1,000 values, then an integer) took 6.3 s, of which 4.2 s were `sort_indices`. CPU seconds for the sort alone:

| | 1,000 distinct strings | Nearly all distinct |
| --- | --- | --- |
| The columns as they are | 3.7 | 4.1 |
| Strings replaced by ranks | 1.8 | 8.4 |
| Ranks, and one stable pass for each column | 1.5 | 9.9 |

Neither wins everywhere, so the first 10,000 rows choose between the first two. A wrong choice costs only time. The append then took 4.7 s.

## Creating a table again

Writers add columns to the format options, after which `CreateTable` with the original text is refused. The catalog could remember the first options, but
that is a new stored field for one format, and a changed policy has the same effect. The callers that understand the options compare them instead.

## The metadata address

pyarrow's AWS SDK has one switch, `AWS_EC2_METADATA_DISABLED`. Setting it for good would take the instance role from the program's other AWS clients, so it is set only
while the filesystem is made. A test points the SDK at a mock and counts no request, and some once the address is configured.

## Filters that lose rows

**Decision, which stands.** DuckDB gets a view that hands on only the filters that it and pyarrow read alike, and files with NaN are written without bounds for those columns.
Given the dataset itself, DuckDB lets pyarrow filter, and the two differ on NaN and on nanoseconds. A warning in the guide was the earlier answer, and the default still lost rows.
The price is that a filter on floats skips no row groups.

## Reading one key

One key of a table of 20 million rows (158 MB, not merged) takes 56 ms and reads one row group, which is 4.6% of the bytes. The aim was 1%.
Row groups of 8 MiB in place of 32 gave 1.2%, but made the files 10% larger, so they were not kept. A smaller dictionary page wins that back for random floats, but made a table of URLs 46% larger. pyarrow's datasets do not use Parquet's page index, which would give both.
