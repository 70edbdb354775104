# The checker wanted a new version for an erasure of nothing

**Found** by a model, in 1 of 3,400 seeds of the simulator, as "version went back".

**Cause.** At level 2 a cell that merges to nothing is no conflict. An erasure of it then commits and changes nothing, but the checker took every erasure of a cell that was read for a write.

**Fix.** It counts as a read only if each such cell had a merge with no outputs before the answer, of the last write that was read. A second model found that a first fix took any earlier such merge for an excuse.

**Test.** `TestAnExcuseCoversOnlyWhatItExplains`.
