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

## Forks are refused

**Decision, which stands.** A process that is forked after its parent used the store, or made any S3 client of pyarrow's, raises an error that asks for `spawn`.
Three rounds of fixes had added spare clients, a gate that held a fork for up to 30 s, and a second way to read, and left five ways to hang. All of that is gone.

- **Refusing every fork after `import tamp`** was simpler, but a program that only imports it before it starts a pool works, and is common.
- **pyarrow does not tell Python whether S3 is in use.** Arrow's C++ function does, through ctypes. If its symbol is missing, every fork is refused.
- **The error cannot come from `Client()` or from unpickling.** A pool starts a worker again for ever if its initializer raises, and never answers if a worker dies while it loads its task. So both succeed, and the first use raises.
- **Wrong guess:** that the call of `_exit` could go too. A fork with 200 sleeping threads exited well without it, but one whose 3 threads had ended crashed in the AWS SDK's destructors. It stays.

## pandas, polars and unions

**Decision, which stands.** Each has a call of its own. A dataset used to look at its caller's stack, to refuse filters from polars that pyarrow reads otherwise. Nothing else tells polars from a
program that means pyarrow's rules, so that refusal is gone, and `scan_pyarrow_dataset` now loses the same rows as on any dataset. `polars()` hands on no filter, and so skips no row groups.

A union joins its snapshots' fragments in one dataset of our class. A range of keys is a filter, which a fragment cannot carry, so a union copies those rows.
To cut the fragments of every such snapshot would also mend pyarrow's own `UnionDataset`, but would copy half of each file at a range's ends before any query. It was not built.

## Writing in the table's schema

**Decision, which stands.** The package has no rule of admission. It sends the rows' Arrow schema to the cluster in a dry run, and keeps the answer by the table's two texts and that schema, so a steady writer asks once.

- **It declares last.** The files are written by the dry run's answer, and the columns are declared after the upload, so rows that are refused leave none behind. If another writer has come first and the answer differs, the files are written again. To declare first would need a second pass over the values.
- **It converts a row group at a time**, after the sort. Converting first would fail on over 2 GiB of large strings for a table of plain ones.
- **It has its own recursion for nested types.** Building a map with `Array.from_buffers` aborted the process, and `flatten` fails on lists of an extension that are all empty. The random test found both.
- **A tensor's element lost its id**, since pyarrow's extension makes its own storage type. So an extension of a nested type is written as its storage, with its name in the metadata.

The random test also showed that a decimal must not widen past 38 digits: polars then reads 0, and DuckDB another number. Both misread such decimals in any file, so the test leaves them out there.
