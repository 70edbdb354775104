# What trying the fixes found, and is still open

**Found** by models, in tests of the real programs. No fix has been tried for these, and none has a test yet.

| What happens | Cause |
| --- | --- |
| `export --backup` succeeds without its stamp after a reboot | The command drops the result of `ConfirmExport`. The simulator excuses any unconfirmed export. |
| An unrelated cluster's old export stops a table's deleting | A cluster with no recorded origin counts as a relative. New with the fix for related clusters. |
| A full store cannot be freed by deleting backups | The record of the deletion is written first. New. |
| A drill's records reach a restore of a later backup | Every relative's records are taken. New. |
| A backup that an older command deletes keeps its files | That command writes no record. New. |
| An old Python writer repeats an append for ever | It takes the verdict "sequence used" for no verdict. New. |
| At level 1 a resent duplicate hears *late* | It is stored with no fingerprint, which `answerTo` excuses only without a producer. New. |
| The new package's `replace` is refused by an old node | It always sends `version`. New. |
| A lower delete delay takes the files of a cut-off snapshot, or of a follower from level 1 | Only followers at level 2 log the delay that they were promised. |
| Python's `append` fails during a move of the store | The move's fence makes commits late while leases are still granted, and three are spent at once. New. |

A second model also found two edits to the simulator looser than before: `archivist.go` excuses an unconfirmed export even if the rollback hid a stamp,
and `adopter.go` retries any throttled import in a run with overrides.
