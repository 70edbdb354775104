# Three lesser faults of published tables (open)

**Found by** a model, with real engines. None gives wrong rows.

| How it showed | Cause | Test |
| --- | --- | --- |
| pyiceberg fails at a filter of a column named `http.status`, and polars at one of a struct that holds a decimal. | The engines' own faults. | `test_known_bug_pyiceberg_cannot_filter_by_a_name_with_a_dot` |
| After a move of the store, a planned scan fails if its load came after the bucket was copied. | A plan looks only in the present store. | None |
| With no usable `TMPDIR`, a load that needs a large stand-in gets 503. | The copy's error fails the whole load. Barring only that file would hide a fault of the catalog's machine. | None |
