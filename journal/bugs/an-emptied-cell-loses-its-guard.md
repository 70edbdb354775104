# A cell that merged to nothing gave a false conflict, or hid a true one

**Found by** three models, which tested rows, the clients and backups on real processes.

**How it showed.** A replacement got a conflict because a merge had emptied one of its cells. And a put and a delete in a cell that had been read as empty
gave none once they were merged away, so the replacement undid the delete. By reading, a write that was then dropped or erased went unnoticed too.

**Cause.** A cell's `written` lived only in its runs.

**Fix.** From level 2 a table remembers its last 4,096 emptied cells for a day, with their `written` and whether a merge emptied them. A replacement gives its listing's `version`,
since nothing else says whether a write to a cell that it saw empty came before or after the read. A read from before a write that the table has forgotten is a conflict.

Guessing that version from the cells that were read was rejected: a cell emptied later than all of them would make every retry a conflict.

**Cost.** Up to 4,096 small records for a table. Cells that retention drops after a day take none. A caller that gives no `version` is not protected in cells that it read as empty.

**Test.** `TestScripts/emptied.txt`. The checker no longer excuses a conflict that only a merge caused.
