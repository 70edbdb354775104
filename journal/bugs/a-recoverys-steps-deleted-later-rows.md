# A recovery's steps deleted later rows

**Found by** a model. A user was deleted, and then written anew. After a restore the operator followed the command: the writer replayed, and the deletion was repeated. That took the new row too, and its sequence was used.

**Cause.** The command and the manual put the replay first. A deletion covers all that was committed before it.

**Fix.** Lost deletions, drops and imports now come first, with writers stopped, and the hazard is named. That order loses no row. Rows from between the restored state and the deletion come back with the replay, unless the operator replays only that far first. Tamp does not tell how far that is: it would have to record the producers' sequences with each deletion.

A writer may also replay by itself, before the operator has read that advice. So from level 6 [the shard remembers the removals](../../internal/core/catalog/lostremovals.go) that a rewind or a takeover has undone. Once a writer has committed to the cells of one, its repeat is refused without `--later-rows-too`. Three other ways lost, by reasoning:

| Option | Why not |
| --- | --- |
| Hold the table's writers until the removal is repeated | A restore is often meant to undo that very removal. Its tables would take no writes until one more command. And the manual's own case needs a replay before the repeat. |
| Have the repeat cover only the rows from before the recovery | It would silently spare replayed rows that the real deletion had taken. |
| Take `tamp salvage --give-up` for the consent | That also gives up the writes which wait for the repeat. |

**Tests.** `TestLostDeletionsAreRepeatedBeforeWritersReplay`, `TestTheRepeatOfALostRemovalNeedsConsentOnceAWriterHasGoneOn` and `TestARepeatedDeletionAsksBeforeItTakesReplayedRows`.

**Cost.** One new flag. The shard goes by cells and not by keys, so it also asks where no later row matches.
