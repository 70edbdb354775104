# Moves forgot files that were in no table

**Found by** a model, on the real programs.

| What happened | Cause | Now | Test |
| --- | --- | --- | --- |
| A move went to a copy that lacked an upload which waited for a salvage. | It looked only for the files of tables and backups. | It is refused, unless the present store lacks that upload too. | `TestAMoveLeavesNoUploadBehindThatWaitsForASalvage` |
| The manual's copy of the root lacked imported files. | They lie outside it. | It says to copy them. | None |

**Cost.** None that was seen.
