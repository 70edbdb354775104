# Four lesser faults of published tables (open)

**Found by** a model, with real engines. None gives wrong rows.

| How it showed | Cause | Test |
| --- | --- | --- |
| A column's comment, or a table's identifier fields, are acknowledged and dropped. | The catalog does not parse them, so it sees no change to refuse. | `test_known_bug_a_columns_comment_is_acknowledged_and_dropped` |
| pyiceberg fails at a filter of a column named `http.status`, and polars at one of a struct that holds a decimal. | The engines' own faults. | `test_known_bug_pyiceberg_cannot_filter_by_a_name_with_a_dot` |
| After a move of the store, a planned scan fails if its load came after the bucket was copied. | A plan looks only in the present store. | None |
| With no usable `TMPDIR`, a load that needs a large stand-in gets 503. | The copy's error fails the whole load. [An unproven attempt](../stand-ins.md#an-attempt-for-large-tables) barred only that file. | None |
