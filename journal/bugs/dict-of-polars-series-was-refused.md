# A dict of polars Series was refused

**Found by** a model. A table of text refused `frame.to_dict()` with an Enum, which the last release took. So it was with UInt32, Int128 and `keys()`.

**Cause.** To keep nanoseconds, every series was exported to Arrow, which changed the types of the others. The keys of a dict were taken for a set.

**Fix.** Only a series that holds times is exported, and the others give Python's values again. So, as in the last release, an Enum in a dict is text, and a table of enums needs the frame itself.

**Test.** `test_a_dicts_polars_series_is_taken_as_its_list`.
