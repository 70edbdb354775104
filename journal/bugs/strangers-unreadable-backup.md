# One unreadable backup of an unrelated cluster stopped all deleting

**Found** by a model, reading the code, and then shown in a test on virtual time.

**Cause.** The collector's guard learnt whose a backup was only by reading it.

**Fix.** If it cannot, it goes by that cluster's origin, or by [other evidence](old-strangers-export.md). Only a backup that may be a relative's stops it.

**Test.** `TestAStrangersUnreadableBackupStopsNoDeleting`.
