# A plain value passed for a Parquet key

**Found by** a model that tested the unchanged programs.

**How it showed.** Over HTTP, a deletion up to the key `bob` took every row, and one of `bob` alone took none.

**Cause.** Every key of a Parquet table starts with `00` or `01`, so any text is above them all.

**Fix.** Deletions and listings refuse a key that starts otherwise, unless it is `02` or only bytes `ff`.

A model then found that a plain integer of eight bytes still passed, since it starts with `00`. Four or eight such bytes are now refused if the table is sorted by a number.

**Test.** `test_a_plain_value_is_refused_as_a_key`.
