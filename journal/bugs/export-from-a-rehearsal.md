# An export from a rehearsed override held no files

**Found** by a model, testing real programs.

**How it showed.** A table was exported from an override on copies of the disks. The real cluster came back, accepted its store, and deleted the manifest's files.

**Cause.** The two have one id. The real cluster took the export's record for its own, and went by its catalog, which has no such export.

**Fix.** An export is refused, before its mark, while its shard waits for `--accept-store` after an override or as a copy. The refusal points to `tamp export --backup`, whose mark every cluster heeds.

**Cost.** After a real override, accept the store before you export.

**Tests.** `TestScripts/outage`, `TestACopyLeavesNoExportAndNoNoteOfItsMoveInItsOriginalsStore`.

**Rejected.** Having the real cluster take the record over when it accepts the store: a rehearsal would then stop its table's writes.
