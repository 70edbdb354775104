# isin took a frame's labels

**Found by** a model. `isin(pd.read_csv(ids, header=None))` deleted id 0, and none of those named.

**Cause.** Iterating a frame gives its labels, a mapping its keys, and a bytearray its numbers.

**Fix.** `isin` refuses those. A caller who meant the keys of a dict must now pass `keys()`.

**Test.** `test_isin_refuses_what_yields_other_than_its_values`.
