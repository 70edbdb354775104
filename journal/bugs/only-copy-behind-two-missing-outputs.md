# The collector deleted the only copy of rows behind two missing outputs

**Found** by a model, putting a store back from an older copy beside real processes.

**How it showed.** Two files were merged, and their output was merged in turn. The store lost both outputs, and the collector then deleted the first two files.

**Cause.** Only outputs that were still live were checked, so a removal whose output had left the table was free.

**Fix.** Such a removal now waits for its *heirs*: the live files of its cell that have later tokens, in runs no newer than the output's or made in parts. Those include every file that can have its rows.
The collector compares an heir's bytes once, and its size in later rounds. Nothing is logged or stored for it.

**Cost.** A merge's output may be checked twice, and a round asks for the sizes of a few more files. An unrelated missing file of the same cell may hold some more garbage.

**Tests.** `TestInputsStayUntilTheirRowsAreSoundInALiveFile`, `TestInputsFollowTheirRowsIntoAnOlderRun`.

**Rejected.** Following the records of garbage from output to output is exact, but needs an index of ten minutes' garbage in every round.
