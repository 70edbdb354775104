# The inputs of a backup's damaged or missing file were deleted

**Found** by a model.

**How it showed.** A merge's output rotted or was lost, so its inputs were held. A backup named the output. Once the table was dropped, or the hour dropped and its day joined, the inputs were deleted, and the backup's rows had no sound copy.

**Cause.** The collector looked at a backup's files only if it found no output and no heir, and then only at their sizes. A joined day's file, or any later write to the cell, passed for an heir.

**Fix.** Once an output has left the table, the collector reads every file that the first backup after the merge keeps, from the output's token on, whatever heirs there are.

**Test.** `TestInputsStayWhileABackupsCopyOfTheirRowsIsUnsound`. `TestALaterBackupsCopyIsReadInThePlaceOfALargeCell` used to demand that inputs go when only the backup's copy was damaged, and now demands that they stay.

**Cost.** A backup's files are read once more. A dropped file's record has no cell, so one unsound file of a backup holds the table's earlier garbage from the same interval between backups, until that backup ends.
