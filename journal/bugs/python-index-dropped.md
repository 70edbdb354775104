# An append dropped an index that shared a column's name

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** After `groupby("host").agg({"host": "count"})` the hosts were stored nowhere.

**Cause.** The index was taken for a copy of the column by its name alone.

**Fix.** Their values are compared, and the rows are refused if they differ. An unnamed level beside a copied one is now stored too.

**Cost.** One comparison.

**Test.** `test_an_index_is_never_dropped`.

**A second try.** A model then had an equal index refused, since pandas had widened its type. Values are now compared exactly, whatever their types (`test_an_index_that_equals_its_column_is_taken_whatever_its_type`).
