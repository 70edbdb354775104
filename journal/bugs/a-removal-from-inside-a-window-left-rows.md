# A deletion or a drop from inside a window left its rows

**Found by** a model that read the code.

**How it showed.** A bare `DeleteRows` or drop from 10:30 succeeded, and left the whole window of 10:00.

**Cause.** The command line and Python listed the cells first, and the cluster checked nothing.

**Fix.** The door judges the start as it does a listing's, and gives any doubt in its answer. A drop can leave windows that look longer than they are, so a retry of one that was carried out is not judged.

**Cost.** One more read for each such request.

**Test.** `TestARemovalOfRowsFromInsideAWindowIsRefused`.
