# An older export ended an interrupted import

**Found by** a model that tried to break [the rule for taking over an import](an-overlapping-manifest-ended-an-import.md) on real processes.

**How it showed.** A table was exported at 10,000 runs and at 60,000. The import of the second file was killed, and repeated with the first. That succeeded, readers saw 10,000 runs, and after one write the rest could never be imported.

**Cause.** Any unedited export could take an import over, as if it were fresh. Nothing in an export says how old it is.

**Fix.** An export is held to the rule of any manifest: it must have the interrupted one's sequences, and begin with its paths.

**Cost.** A fresh export is refused too if its source has changed since, other than by runs at the end of its listing. Repeat the first export and then import the fresh one. If the first is lost, `--undo` with the fresh one lets it start again.

**Rejected.** Comparing counts of runs or rows: merges lower both, so the older export may be the larger. Writing the source's version in the export: that changes its format, and earlier releases refuse a field that they do not know.

**Tests.** `TestAnExportEndsAnInterruptedImportOnlyIfItHasAllOfIt`. An import that began at level 1 has no name, so this is still open there, as for any manifest.
The name now refuses a manifest before its sequences are compared, so `TestAtLevel1AManifestWithoutTheSequencesThatCameEndsNoImport` covers that comparison.
