# A full or damaged disk ended the process

**Found by** models, by reading. Tests then showed each cause.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A very large commit met a damaged piece | It [reads as it applies](one-command-cost-a-whole-table.md), and nothing caught a failure half-way | The replica drops its state, keeps its log and vote, and copies or rebuilds | `TestACommitThatMeetsADamagedPieceAsItAppliesEndsNoProcess` |
| The disk had no room for the log, or the member file | Any failed write was fatal | A step that finds the disk full is repeated each second | `TestANodeWaitsForRoomForItsLog` |
| It had none for a copied snapshot | The same | The copy is repeated | `TestANodeWaitsForRoomForACopy` |
| A full `tamp store` could not replay its journal | Its reserve was 4 MiB, however much the journal held | The reserve grows before the journal takes an object. If it cannot, the object is synced by itself. | `TestTheReserveHasRoomForAllThatTheJournalVouchesFor` |

A sync that fails still ends the process, even for lack of room. The kernel may have dropped the pages, so a repeat could succeed with nothing written.

**Cost.** The store holds room for its last 30 s of small objects once more, and syncs each growth of that.
