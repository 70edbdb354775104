# One piece that rotted spoiled every backup

**Found by** a model that read the journal. A test then flipped one bit in each piece in turn, with no leader left to write it again. Two pieces each spoiled three backups of three.

**Cause.** A checkpoint shared each piece that had not changed, for as long as one leader lasted. So more backups were no more copies.

**Fix.** A checkpoint shares no piece from before the latest settled backup. So backups with a checkpoint due between them, as one is after an hour, have no object in common.
A checkpoint that links wait for still shares, so that the end of an outage is no slower. The next one writes those pieces again.

**Cost.** Up to one whole copy of the catalog for each backup, to upload and to keep. A change of leader already cost the same.

**What is left.** Backups that are under an hour apart may share, and all share their data files. The store must still be durable.

**Test.** `TestOnePieceThatRotsSpoilsAtMostOneBackup`.
