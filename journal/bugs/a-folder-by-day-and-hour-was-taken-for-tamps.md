# A folder by day and hour was taken for a Tamp table's

**Found by** a model that tested the unchanged programs.

**How it showed.** An import refused `events/20270110/10/1799606000-web1.parquet` as a file of another cluster. No release had this bug.

**Cause.** The [guard against such folders](an-import-doubled-another-tamp-tables-rows.md) went by a path alone, and a day is eight hexadecimal digits.

**Fix.** Such a path counts only if the root that it implies has a chain, or if Tamp wrote the file.

**Cost.** One listing for each such root.

**Test.** `TestAFolderOfAnotherTampTableIsRefused`.
