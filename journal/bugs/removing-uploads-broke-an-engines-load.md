# Removing earlier uploads broke an engine's load

**Found by** a model that tested the unchanged programs.

**How it showed.** An Iceberg load had a commit that a restore then lost. `tamp salvage --remove-uploads --yes` deleted that file a minute later, and the load's scan failed.

**Cause.** The pass took over the orphans' premise that nobody ever listed such a file, which is false after a lost history.

**Fix.** It passes over a table that has an edition from before the collector first saw the epoch.

**Cost.** The command must be repeated once those loads have ended. A new leader starts that wait again.

**Test.** `TestAnEarlierUploadOutlastsTheLoadsFromBeforeTheRecovery`.
