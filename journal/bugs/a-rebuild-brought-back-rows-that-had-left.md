# A rebuild brought back rows that had left the table

**Found by** a model. With consent, rows came back that `remove-file` had removed, or that had been replaced or dropped in a window which was later joined. Rows that did belong came after newer ones of their key. No release had this.

**Cause.** A new step added the rows of any earlier merge whose outputs Tamp no longer records, if the table had them nowhere. Such a merge looks the same whether its outputs were merged onward or left the table.

**Fix.** That step is undone. The rebuild [only names those files](../rebuilding-with-a-loss.md#ancestors-beyond-a-forgotten-merge).

**Tests.** `TestConsentBringsBackNoRowOfAFileThatWasRemoved`.

**Cost.** An operator must fetch such rows from the backup.
