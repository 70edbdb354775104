# A copy exported a table before it knew that it was one

**Found** by a model, in a test of real processes.

**How it showed.** A script started a rehearsal on copied folders, and exported a table at once. The original later deleted the manifest's files.

**Cause.** An export was refused only once the shard had logged that it is a copy, about half a second after its start.

**Fix.** An export is told to try again while the member that takes it is on a copied folder that has not been settled, or while another is and the shard is just after a cold start.

**Cost.** Exports wait some seconds after a member's folder is moved, or a copy is accepted. In a cold start's minute each mark asks the members for their status.

**Test.** `TestACopyThatHasJustStartedExportsNothing`.
