# An importer deleted the files of a later clone

**Found by** a model that tested the unchanged programs.

**How it showed.** A table was exported and imported elsewhere, and its source was then cloned. The importer merged, and released the old files. The clone lost its rows. So did the importer of a backup that was exported later.

**Cause.** An export looked for earlier promises of its files, but a promise looked for no earlier export.

**Fix.** A clone, and an export of that table from a backup, are refused while a table is handed over. Each side makes its own mark and then looks for the other's, so of two at once, one sees the other.

**Cost.** A cluster with an exported table is cloned only with `--allow-missing`, even if that export only lent its files: the table does not record which. The check is in the client, so an earlier release's `tamp` lacks it.

**Test.** `TestFilesThatWereHandedOverArePromisedToNobodyElse`.
