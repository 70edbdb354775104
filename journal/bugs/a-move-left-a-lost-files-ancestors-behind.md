# A move left a lost file's ancestors behind

**Found by** a model. With `--allow-missing`, a move gave up a file that both stores lacked, though only the old one had one of its inputs.

**Cause.** The two stores were compared only by the files of tables and backups.

**Fix.** For each file that both lack, the check traces its ancestors. If the new store's are not enough, it refuses for those that only the old store has. A takeover and a restore share that check.

**Tests.** `TestAllowMissingLeavesNoAncestorOfALostFileBehind`.

**Cost.** None while no file is lost.
