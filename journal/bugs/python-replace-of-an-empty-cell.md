# `replace` of an empty cell wrote elsewhere

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** The rows went to partition "" and window 0, again on each run.

**Cause.** The cell was taken from the snapshot's files, of which it had none.

**Fix.** It is then taken from what the snapshot was asked for. An empty range of windows needs `window=`.

**Cost.** None.

**Test.** `test_an_empty_cell_is_replaced_in_its_place`.
