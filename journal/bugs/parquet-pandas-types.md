# A merge rounded integers for pandas, or made floats unreadable

**Found by** a model that tested Parquet tables on real processes, with other programs as readers.

**How it showed.** 2^60+1 became 2^60 beside the nulls of an added column. Prices that were whole in one input made pandas fail on the others.

**Cause.** Integers were protected only if an input had pandas' metadata, and one input's type was given to all rows unchecked.

**Fix.** A column's entry follows its stored type, and 64-bit integers that may be null are declared `Int64`. `tamp verify --contents` names the unreadable outputs.

**Cost.** pandas reads such a column as `Int64`, and not as floats.

**Test.** `TestEveryReaderReadsFromAnOutputWhatItReadFromTheInputs`, cases `added-ids`, `null-ids` and `whole-prices`.

**Still open.** pandas rounds an integer inside a struct or a list once any value beside it is null. The stored value is exact. With pyarrow 25 and pandas 3.0, no file that holds both rows avoids it:

- pandas' metadata can name only the dtypes that pandas registers, and `ArrowDtype` refuses the name of any nested type. `object` changes nothing.
- An opaque extension type, on the column or on the leaf, and a dictionary type, are converted as their storage is.
- A row group of its own keeps a struct exact, but rows that interleave cannot have one. A list is rounded across row groups, and even across the unmerged files if pandas reads them together.

A second attempt tried each channel through which a file can steer pandas:

- Its metadata. Of the 16 registered dtypes that convert from Arrow, each family was named for a struct column, and each failed the read. Names of others were ignored.
- Its Arrow types. A leaf declared as `duration[ns]`, `timestamp[ns]` or a decimal did stay exact beside a null in a struct. But pyarrow then reports that type too, so it would change the column for every reader.
- Its layout, as above.

So while pyarrow must read the same types from an output as from its inputs, no merge that writes the null can avoid this.

What is left is to refuse the merge. That would quarantine sound runs of any table with nested ids and an occasional null, for every reader and with no way out, which is worse.
