# A takeover in another store forgot the uploads of a salvage

**Found by** a model, reading the fix for moves. `takeover --moved-to`, or a restore in a copy of the bucket, succeeded though that store lacked uploads with acknowledged rows.

**Cause.** A shard that adopts a state looked only for the files of that state's tables.

**Fix.** It also looks for the uploads on both lists for a salvage, and for those of the ingests that this takeover will leave out.

**Cost.** An upload that is lost everywhere needs `--allow-missing`, unless the old store answers.

**Test.** `TestARecoveryInAnotherStoreLooksForTheUploadsOfASalvage`.
