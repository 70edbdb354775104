# A move from a store that was down looked only for the newest backup

**Found** by a model, reading the code, and shown in a test of real servers.

**How it showed.** A move was accepted to a copy of the bucket that lacked an older backup. That one may have been exported, and nothing looked for its files.

**Cause.** The list of backups to look for came from the old store.

**Fix.** If that does not answer, the list comes from the catalog and the new store's notes. A backup that the new store has neither whole, nor recorded as deleted or missing, refuses the move. `--allow-missing` still gives it up.

**Cost.** Two listings more in such a move.

**Test.** `TestAMoveFromAStoreThatIsDownIsRefusedWithoutAnOlderBackup`.
