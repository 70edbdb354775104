# A merge made a pandas category unreadable

**Found by** a model that tested Parquet tables on real processes, with other programs as readers.

**How it showed.** After two tiers of merges at the defaults, pyarrow and pandas failed with "DecodeArrow of DictAccumulator".

**Cause.** Plain texts were given their lengths as deltas, which pyarrow cannot read into a dictionary. The read-back uses Tamp's own reader, and passed.

**Fix.** Categories are coded or plain. `tamp verify --contents` names older outputs, a merge mends them, and Python reads them from a copy that names no Arrow types.

**Cost.** Plain texts are a little larger.

**Test.** `TestEveryReaderReadsFromAnOutputWhatItReadFromTheInputs`, cases `plain-categories` and `unreadable-categories`.

**What did not work.** Python first changed the footer through a file object of its own. pyarrow's threads then hung the process at its exit, in 5 runs of 6 of a query with a limit.
