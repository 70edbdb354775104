# A `replace` without `version` could miss a write

**Found by** a model that read the fix for emptied cells, which left the field optional.

**How it showed.** A cell was read as empty, written to, and merged to nothing. A replacement with no `version` then committed over that write.

**Cause.** Without the version, the check of emptied cells was left out.

**Fix**, from level 2. The read is at least as new as the newest write that it names. If an emptied cell in its range, or a forgotten one, has a later write, the result is invalid, and the reason asks for `version`.

**Rejected.** A conflict, after which a writer reads again and would get the same for ever. Requiring the field always, which stops old clients where nothing is in doubt.

**Cost.** An old client cannot replace a range with such a cell, even if it was emptied before the read.

**Test.** The end of the catalog's `emptied.txt`.
