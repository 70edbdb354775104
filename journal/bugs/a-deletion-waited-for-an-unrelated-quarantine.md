# A deletion waited for a quarantined run that shared no key with it

**Found by** the model that built deletions, and shown in a test of the planner. The run must be set apart after the request, since each deletion already tried an earlier quarantine once.

**Cause.** In a newest-wins cell the rewrite reserves every run under the fence, though it reads only the islands that may have its rows.

**Fix.** If no quarantined run is in such an island, the chore ends those quarantines and starts the rewrite in one call. Both commands are old, so it needs no level.
Leaving the run out of the rewrite was rejected on paper: the chore plans on an image, and a merge may meanwhile move overlapping files into that run, whose hidden rows would come back.

**Cost.** The next merge has to find the bad file again.

**Test.** `TestADeletionPassesAQuarantinedRunThatSharesNoKeyWithIt`.
