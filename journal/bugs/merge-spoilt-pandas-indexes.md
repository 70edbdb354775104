# A merge spoilt pandas' indexes and labels

**Found by** a model that merged pairs of real writers' files on real processes.

**How it showed.** If two frames' indexes differed, pandas could not read the merge, or got a column labelled NaN or two of one name. An index of 64-bit integers was rounded beside a null. And a column of signed integers was declared as `UInt32`, which this round had brought in.

**Cause.** An index that became a column kept its own name, and the labels' type stayed as it was. pandas reads an index with a null as floats, whatever is declared. The declared type was the last input's.

**Fix.** An index that all inputs have stays one, even if its types differ. Any other becomes a column under its stored name, and labels are then text. So does one that would be rounded. Integers of two Arrow types are declared as they are stored.

**Open at the third release.** Such a merge keeps every value, but not the frame's shape: integers and tuples as labels become text, and the index is a column. The other way is to keep the index, with nulls for the rows that had none, which is the rounding above.

**Test.** `python/tests/test_pandas_merges.py`.

**Since then** a table has one schema, with no index, and older files that differ in theirs stay unmerged.
