# A repair overwrote a sound file, and a restore passed a damaged one

Found by a model that tested the operator's tools on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `replace-file` overwrote a sound, live object with a wrong copy, unasked. | Putting back a file that is not quarantined went by size and checksum alone. Files whose blocks end with their own CRC32C all have one checksum. | An object that matches its checksum is overwritten by other bytes only with `--yes`. | `TestARepairOverwritesNoSoundObjectWithOtherBytes` |
| It refused the exact copy of a lost file that was imported with no checksum, even with `--yes`. | The same shortcut needed a checksum. | The shortcut is gone. Every copy passes the same checks, and only the last step differs. | `TestALostFileWithNoChecksumIsPutBackOnTrust` |
| `table restore` reported success with a rotten file. | It compared only files that have no checksum of their own. | It compares each copy with its checksum, finishes, and then fails naming the copy. | `TestARestoreNamesADamagedFileAndKeepsTheOthers` |

Each test failed without its fix. The first fix uploaded the copy under an ingest to check it, which an exported table refuses. It is now checked where it lies (`TestALostFileOfAnExportedTableIsPutBack`). Stopping the restore at the rotten file was considered. One bad file would then keep all the others from being restored.

**Cost.** A restore asks the store once more for each file, and reads the copy if the store gives no CRC32C of it.

In such a format, nothing tells a wrong copy of a *lost* file from the right one. So in any format that is not built in, that now needs `--yes`, as the first test shows.
Searching the copy for such blocks was rejected: in a file of 1 MB, over a hundred ranges end with their CRC32C by chance.

**What is left.** A restore that is interrupted names only the damage that its last run met.
