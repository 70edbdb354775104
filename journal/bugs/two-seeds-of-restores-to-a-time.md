# Two seeds of restores to a time

Both are seeds of `TestDisasters` at 27ec1b16, and both are fixed. The checker excuses neither.

## 3517150: inputs go unchecked after two restores

1. A merge turns A and B into M.
2. A restore goes back to before that, and its cluster merges A and B again, into N.
3. A second restore goes to a time at which M was live. It drops N.

A and B were then garbage of N's merge, whose output had left with no heir. M's merge was still checked, but its removal named no paths.
So A and B went whatever that check found, and damage to M could not have been mended. M was sound in this seed.
The same happened with no second merge, and when a backup kept A and B.

Now a rewind gives each file the successor that it had in the restored state. Garbage moves to a new removal, so numbers stay and its delay starts again.
That includes held files, unneeded imported objects and condemned files. Those stay condemned in their new removal, since a delete may be on its way. The test is `TestInputsWaitForTheOutputThatASecondRewindBringsBack`.

Inputs that are already gone went after a check of N, and the backup of the restore's epoch keeps N.

The same steps made a deletion of rows count as erased while files that the first restore had brought back were still in the store.
A rewind now works out again what keeps such rows: `TestADeletionIsNotErasedWhileFilesThatARewindBroughtBackRemain`.

## 3518963: a takeover leaves settled rows behind

1. The bucket is copied. The cluster acknowledges an ingest, and settles it with the seal of a move to the copy. It stalls before it arrives.
2. A restore with `--at` and `--allow-missing` starts from the copy, whose chain has neither the ingest nor the seal.
3. The original arrives, loses, and takes over the restored history.

Its rows are not salvaged, and a removal of earlier uploads deletes the upload from the new store. The old store still has it.
The restore [cannot know](what-no-store-knows.md) of the seal. But the original can see that the head lacks a link that it settled, so its takeover now refuses.
It cannot salvage instead, since it forgets an ingest once that is settled.

`--moved-to OLD --old-store-gone` keeps the rows. The test is `TestAMoverDoesNotAdoptARestoreThatLacksWhatItHasSettled`.

At first `--old-store-gone` or `--allow-missing` gave them up. So an operator who had added one for a seal or a missing file lost commits, and never saw the refusal.
The same went for the commits after a missing link. Now only `--give-up-commits` gives up either: `TestSavedCommitsAreGivenUpOnlyByTheirOwnFlag`.

## Later seeds, at 3fb85e88

| Seeds | What happened | Change |
| --- | --- | --- |
| 8001991, 8006100, 8011614, 9000619 | The refusal took any arriving shard for a mover, and advised `--moved-to` after a rollback with no move. The simulated operator named an empty store, with the `--allow-missing` that it had added for the real one. Nothing was deleted. | The advice says when it applies. The operator names another store only if that has the links, and carries no consent there. |
| 8009382, and 13015896 at a2e25dbd | A backup was deleted in the old store. Shard 0 went on from an earlier copy of the bucket, which listed it. Shard 1 arrived from the old store's seal, and trimmed its links. | The checker was wrong to promise that backup. Shard 0 withdraws it, and refuses to export it. |
| 9013359 | A backup was deleted after a move. The new store was rolled back, and one shard moved back first and deleted the backup's files. | The checker had forgotten, at the rollback, that the deletion was settled. |
