# One schema for a table

## The problem

A Parquet table declared only how its columns were stored. Each file kept its writer's Arrow types and metadata, and a merge reconciled them, in about 840 lines.
No reconciling could be right. A file has one pandas index, one Arrow type for a column and one width of codes, so where inputs differed, some reader saw other values afterwards.
Four rows of the known issues were cases of that. Outputs had field ids only where inputs did, and Trino read a column with none as null.
The rules of admission existed twice, in Go and in Python. Columns could not be widened or dropped, and about 1,500 filled the format's options.

## The choice

A table has one Arrow schema. Writers convert to it, and merges write it. The rules are in `internal/columns`.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where is it stored? | Arrow's own message; new keys in the format's options; a short text beside them | The text. An Arrow message takes about a hundred bytes a field, and goes with every lease. Earlier clients and workers refuse a key that they do not know. The text of ten plain columns has 33 bytes. |
| How does Python get the rules? | A second copy; running `tamp`; asking the coordinator | Asking. The answer is a pure function of the request, so it is cached. The coordinator now decodes a writer's Arrow message, so it first bounds what that can allocate. |
| How does `tamp put` convert? | Patch the footer where the pages fit; always rewrite | Rewrite. One path gives every file its ids, a seal and true bounds. Patching needs a second path, and encoding a footer again would not keep what the library does not know. |
| May a table have a pandas index? | Yes, as the first write has it; no | No. pandas reads an index of integers as floats beside one null, and casts every later label to the first ones' type. |
| Does a merge write columns that no input has? | Always; never; if they are few | Up to 100. Each costs a pass over the rows and a chunk in the footer, and a sparse table may have 10,000. |
| Can a dropped name come back? | By matching ids; no | No. Python and DuckDB match by name, and older files have no ids, so old values would show again. |
| Does the table widen only if a value needs it? | By values; by types | By types, which is all that the coordinator sees. |
| What of a file that was stored as it came? | Convert it whatever readers see; leave it | Merge it only if it reads alike. A column that an earlier release declared stays open, and a merge takes its details from the inputs. Otherwise every older table of tensors or categories would stop merging. |

Widening changes a value's bits, and dropping removes it, so the column digest changes. The worker reads such an input alone in both schemas, and reports the difference as a drop.
The catalog first took such a drop from any append-only Parquet table, so a merger that declared whatever its sums lacked could commit a repeated input in place of another of as many rows.
It now takes one only where the schema says that merges convert, or for the first release's row digests, which also cover levels. So storing a narrower file, or an older list, must say so too.

A converted file declares a digest only if the conversion kept it. Otherwise a replay after a widening would be called other rows.

## Tied cells

The ties are new keys of the format's options, since there it is right that earlier programs refuse. Other writers must declare a capability.
To sort a file of any size, a conversion sorts slices into small files, and gives those to the ordinary merge. That encodes each row twice, but needs no second merger,
and the digests that are taken before the sort check it. Tying an existing table checks its files in the client, and the catalog accepts that only at the version that was checked.

## What went wrong

- arrow-go's half floats misread subnormal numbers: 6e-8 became 1e-41. The table of cases found it.
- A decimal that widened past 38 digits read as a float in DuckDB and as 0 in polars, but only after the merge. It is refused.
- All codes were first made 32 bits wide. polars then panicked on an `Enum` inside a struct, so an `Enum` keeps polars' own width.
- The first generated pandas metadata left out zones. pandas takes an INT96 column's zone only from there, so it read other times. Stale indexes and fastparquet's labels also kept sound files from merging.
- A file that did not fit its neighbours was reported as bad. With one worker the job was then halved, the file passed alone, and the same merge was planned again, without end.
  Such a file now has its own cause of release, and is set aside until an operator retries it.

## Cost

Medians of five alternating runs of `format/parquet`'s benchmarks, on one core of a busy machine, whose runs differ by up to 40%:

| Merge | Before | After |
| --- | --- | --- |
| 1,000 rows in ten files | 1.15 ms, 1,490 allocations | 1.16 ms, 1,531 |
| Two million rows in two files | 289 ms | 266 ms |

At first the small job made 1,660 allocations, and looked about 15% slower. A worker now keeps the last few schemas that it has parsed.
An input that is widened, or has a dropped column, is read three times, once in its life. A tied table's merges read its two columns twice.

A put of 5 million unsorted rows (66 MB) into 480 cells took 24 s and 480 MB, once, on three shared cores. Nothing has been done to make that quick.
