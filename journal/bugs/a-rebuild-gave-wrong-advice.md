# A rebuild gave wrong advice, or none

**Found by** a model that ran the real programs. No release had these.

| What it said | Cause | Fix |
| --- | --- | --- |
| Where consent would not help, it named no offsets, and advised only `--undo-deletions`. A replay would have rebuilt the file exactly. | That case had a message of its own, from before offsets were recorded. | It advises the replay first, with the offsets. |
| If no row survived, it failed with no reason, and `remove-file` pointed back to it. | The refusal had no text. | It says so, and names `remove-file --force`. |
| For a file that had no offsets, such as a replacement's, it told the operator to replay unrelated commits. | The table's remembered commits are all that a copy of a table has, and they were shown as if they were the lost file's. | It says that no record ties them to the lost rows. |
| In a restored table, it advised a replay by the producer `restore ...`. | A restore fills a table as a producer, so its commit matched the file. | That producer is left out, also from the plan of `tamp recover`. |

**Tests.** `TestARebuildThatConsentWouldNotMendNamesTheOffsetsToReplay` and `TestARebuildAdvisesNoReplayThatItCannotVouchFor`.
