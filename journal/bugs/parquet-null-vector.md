# A null in a list of fixed size made its column unreadable

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** One missing embedding was confirmed, and every later read of the column failed. A merge spread that to sound rows.

**Cause.** pyarrow writes such a null and cannot read it. Merges allowed only for the nulls that they add.

**Fix.** An append and a merge store such a column as a plain list, and the table keeps its type. A null tensor is refused. Python reads older files without their Arrow types.

**Cost.** A merge reads the levels of a nullable list of fixed size once more.

**Test.** `test_an_awkward_column_is_read_and_merged`; `TestEveryReaderReadsFromAnOutputWhatItReadFromTheInputs`, case `unreadable-pairs`.
