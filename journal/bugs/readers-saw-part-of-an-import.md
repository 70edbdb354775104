# Readers saw part of an import

**Found by** a model that compared the manual with the brief.

**How it showed.** Between an import's transactions, or after an interrupted one, a listing had only some of the rows, and old values for keys whose newer files were still to come.

**Cause.** Only writers were refused.

**Fix.** So are listings, snapshots and followers, as during a table's restore. `tamp import` and `tamp verify` ask for the unfinished table.

**Cost.** A table cannot be read while an import of several transactions adds to it, or until an interrupted one is repeated or given up.

**Test.** `TestNoReaderSeesPartOfAnImport`.
