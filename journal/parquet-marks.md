# What a Parquet column's values mean, and who checks it

**Decision (stands).** An output's schema and metadata are built from all its inputs. What cannot be reconciled is a *mark* on a column, declared in the
format options beside its type, and a file whose mark differs is refused at ingest. Types widen where one holds both.

**Problem.** A merge copied one input's Arrow schema and metadata. Ten pandas categoricals of 20 values each gave an output with an 8-bit index and 200 values, which
pyarrow could not read. An ordered one changed its order, a polars Enum's value became null, a monthly period was read as a day in 1971, a stale bounding box hid rows, and Spark read
1000-01-01 as 1000-01-06. No row count or digest can see any of this: the stored values were right.

| Option | Why not |
| --- | --- |
| Drop all metadata | Periods and tensors become bare integers and lists, which is a change of value too |
| Convert values to one meaning | Impossible for periods and coordinate systems, and the digest could no longer check the merge |
| Refuse only at the merge | The writer has been told that all is well, and the cell then stops merging |
| Put marks in the type text | Every reader of that text would have to skip them, and files stored before would no longer fit their own table |
| **A separate `marks`, and `field_ids`** | Chosen. A merge compares its inputs with each other where the table declares nothing, so older tables go on merging. |

It costs an upgrade step. An older table with a period column declares no mark, and so looks like a table of integers: its next file is refused until an admin declares the mark.
Letting the first file declare it would also let a period into a real column of integers. Field ids need no such step, since a file with none says nothing against them.

Metadata that we do not know is kept only if every input has the same. That could still be wrong for an entry such as a row count that happens to agree.

**Widening.** Required beside optional, a decimal stored in two ways, a struct that gains a field and a column of only nulls all change a leaf's levels or bytes. So the
column digest hashes neither: it hashes values, paths and counts of groups. A file that lacks a required column is still refused, since that is more often a mistake.

**Newest wins** must be in the options as well as in the merge rule. That rule is the API's default, and such tables used to be refused by every writer. Taking it alone as the
user's wish would have begun to drop rows with equal keys in silence.

**How it was checked.** The property test found what reading specifications had not:

- parquet-go trusts a version 2 page's count of nulls, and pyarrow 25 writes a wrong one for a struct in a list. 6 of 130 generated schemas had a sound file refused.
- pyarrow cannot read a null in a list of fixed size, so a merge that adds one to an older file's rows made the table unreadable. Such an output is now a plain list, and a tensor must be in every file.
- Polars marks an Enum as ordered, and pyarrow takes the order from the dictionary page. I had planned to refuse ordered categories, which would have refused every Enum. Outputs now start each dictionary with the categories.

It passed 600 more schemas (seeds from 1000). The test follows Spark's rules by a model of them. Spark 4.1.2 itself was run once, on Julian and Gregorian files, both of its list layouts and an interval: it read
from each output what it read from the inputs, and a mix of calendars was refused. No GIS program has read an output; the test only looks for a bounding box.
