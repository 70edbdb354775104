# The last copy of rows was deleted when a backup expired

**Found by** a model that tested the unchanged programs.

**How it showed.** The store lost or damaged one live file. A backup still kept the files that its rows had first come in. When that expired, the collector deleted them, in three ways: the live file had rotted since an earlier reading; a deletion's rewrite had moved the rows to a newer run; or a writer had replaced the cell, and that file had been merged. `table remove-file` also freed such files without asking for `--force`.

**Cause.** The collector assumed that files go in the order in which they left, so that whatever it overlooked would be checked again before the later ones went. Backups reverse that order. It remembered heirs as sound for ever, sought them only at or below the output's position, and took finding none for finding sound ones.

**Fix.** A removal whose outputs are not waiting behind it as garbage may be a last copy. Every live file of its cell with a later token is then read afresh, and every file of any token if the cell may have been replaced. Another removal still uses an earlier reading, but only one made while it was waiting. An heir with no checksum is compared with the store's. `remove-file` asks the same question, by `heirsSince`.

| Not chosen | Why |
| --- | --- |
| No memory of readings | A busy cell's large files would be read again for each small job's garbage. |
| A mark on garbage that a backup released | It needs a level, and misses held files and released imports. |

**Cost.** When a backup expires, the later files of each cell that it kept files of are read once more, by workers where they are large. That is about a day's merged data of those cells for each hourly backup. It was not measured then. [The next backup's copy](../planning-by-bytes.md#backups-that-end) is now read where that is smaller. A lost file holds more garbage, and `remove-file` asks for `--force` more often.

**Test.** `TestWhatABackupKeptIsHeldWhileItsRowsHaveNoOtherSoundCopy`.
