# A merge dropped the filter and compression of a run's later file

**Found** by a model, in a test of the real programs. One put of a lower key was joined to an imported file, whose 100,000 rows were then rewritten with Snappy and no filter.

**Cause.** An output's choices were fixed when it began, from the files that were open by then: each run's first.

**Fix.** Compression is chosen for each block. At the first row from a file with a filter, the writer reads its own keys so far again and starts one.

**Cost.** That second reading, from local memory or disk, once in a job.

**Test.** `TestALaterFileOfARunGivesAnOutputItsFilterAndCompression`.

**Not chosen.** Reading every footer first costs a request for each file of every merge.
