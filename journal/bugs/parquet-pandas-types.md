# A merge rounded integers for pandas, or made floats unreadable

**Found by** a model that tested Parquet tables on real processes, with other programs as readers.

**How it showed.** 2^60+1 became 2^60 beside the nulls of an added column. Prices that were whole in one input made pandas fail on the others.

**Cause.** Integers were protected only if an input had pandas' metadata, and one input's type was given to all rows unchecked.

**Fix.** A column's entry follows its stored type, and 64-bit integers that may be null are declared `Int64`. `tamp verify --contents` names the unreadable outputs.

**Cost.** pandas reads such a column as `Int64`, and not as floats.

**Test.** `TestEveryReaderReadsFromAnOutputWhatItReadFromTheInputs`, cases `added-ids`, `null-ids` and `whole-prices`.

**Nested integers.** pandas rounds an integer inside a struct or a list once any value beside it is null. The stored value is exact. With pyarrow 25 and pandas 3.0, no file that holds both rows avoids it:

- pandas' metadata can name only the dtypes that pandas registers, and `ArrowDtype` refuses the name of any nested type. `object` changes nothing.
- An opaque extension type, on the column or on the leaf, and a dictionary type, are converted as their storage is.
- A row group of its own keeps a struct exact, but rows that interleave cannot have one. A list is rounded across row groups, and even across the unmerged files if pandas reads them together.

A second attempt tried each channel through which a file can steer pandas:

- Its metadata. Of the 16 registered dtypes that convert from Arrow, each family was named for a struct column, and each failed the read. Names of others were ignored.
- Its Arrow types. A leaf declared as `duration[ns]`, `timestamp[ns]` or a decimal did stay exact beside a null in a struct. But pyarrow then reports that type too, so it would change the column for every reader.
- Its layout, as above.

So while pyarrow must read the same types from an output as from its inputs, no merge that writes the null can avoid this.

What was left was to refuse the merge. That was first judged worse than the bug, since it sets sound runs aside for every reader. But it costs time, where the bug changes values, so it is now done:

| Option | Outcome |
| --- | --- |
| End a row group wherever a null would meet an exact integer | `pandas.read_parquet` then keeps a struct's integers. It still rounds a list's or a map's, and a reader that joins row groups rounds them all. |
| Refuse such rows at ingest | Each file is sound by itself, and the coordinator sees no values. Refusing the type would refuse every nested `int64`, which is Python's default. |
| Keep the files apart | Chosen. The merge reads each nullable nested leaf of 64 bits first, unless Tamp's own footers count no nulls in it. |

A merge is refused only if an input has an integer that no float holds, in a stretch of 131,072 rows of a row group with no null, and some input has a null in that leaf. A null or empty list is no such null.
So files that pandas rounds already still merge, as do files with no nulls. A table whose tiny files alternate between the two kinds stops merging until its writers change the type.
The tests are `test_files_merge_only_if_pandas_then_reads_the_same_nested_integers`, in which pandas itself says which cases may merge, and `TestAMergeBringsNoNullToANestedIntegerThatPandasReadsExactly`.

**Not Tamp's.** pandas rounds such integers in a file that was written with both, and in lists of several unmerged files that it reads together. `test_pandas_keeps_integers_that_it_rounds_in_unmerged_files` shows that with no code of Tamp's.
