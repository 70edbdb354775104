# `remove-file` missed the inputs that a rollback had brought back

**Found by** a model that tested the unchanged programs.

**How it showed.** A store was put back from an older copy, which had the inputs of a later merge and not its output. The runbook's `remove-file --yes` emptied the table with no question, though the store had every row.

**Cause.** The guard asked only the catalog, which had deleted those inputs and forgotten them.

**Fix.** `RemoveFile` lists the table's folders, and stops if an unknown object has an earlier token than the file.

**Cost.** A listing of the table for each removal without `--force`. The bare `AlterTable` call still asks only the catalog.

**Test.** `TestRemovingALostFileNamesTheDeletedInputsThatARollbackBroughtBack`.
