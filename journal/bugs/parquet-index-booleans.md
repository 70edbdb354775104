# DataFusion could not filter a merge's outputs

**Found by** a model that tested Parquet tables on real processes, with other programs as readers.

**How it showed.** "cannot convert 2 into TType", for any filter.

**Cause.** parquet-go writes a list of booleans in a way that Thrift allows, and that this reader does not take.

**Fix.** A column index is written as the reference implementation does.

**Cost.** None. Older outputs need another merge.

**Test.** `TestAColumnIndexHasItsBooleansAsTheReferenceImplementationDoes`.
