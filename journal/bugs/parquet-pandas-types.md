# A merge rounded integers for pandas, or made floats unreadable

**Found by** a model that tested Parquet tables on real processes, with other programs as readers.

**How it showed.** 2^60+1 became 2^60 beside the nulls of an added column. Prices that were whole in one input made pandas fail on the others.

**Cause.** Integers were protected only if an input had pandas' metadata, and one input's type was given to all rows unchecked.

**Fix.** A column's entry follows its stored type, and 64-bit integers that may be null are declared `Int64`. `tamp verify --contents` names the unreadable outputs.

**Cost.** pandas reads such a column as `Int64`, and not as floats.

**Test.** `TestEveryReaderReadsFromAnOutputWhatItReadFromTheInputs`, cases `added-ids`, `null-ids` and `whole-prices`.

**Still open.** pandas rounds an integer inside a struct or a list once any row beside it is null. Its metadata cannot help: `object` changes nothing, and it rejects `Int64` and an Arrow type's name there.
