# A fresh export that only lent its files was not heard

Found by a model that tested the operator's tools on real processes.

**How it showed.** A table was moved in two imports, and its source was cloned between them. The second export said "borrowed". The importer's release still deleted the clone's files.

**Cause.** Only a request that added a run could mark a table as borrowed. Objects that were already unneeded also stayed releasable after the mark.

**Fix.** From level 4, any such request marks a table that has imported. A table that is marked offers none of Tamp's objects for release.

**Test.** `TestAFreshExportThatOnlyLendsTheFilesStopsTheirRelease`, which failed without the fix.
