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
Files that are already condemned stay as they are, since they may be gone. The test is `TestInputsWaitForTheOutputThatASecondRewindBringsBack`.

## 3518963: a takeover leaves settled rows behind

1. The bucket is copied. The cluster acknowledges an ingest, and settles it with the seal of a move to the copy. It stalls before it arrives.
2. A restore with `--at` and `--allow-missing` starts from the copy, whose chain has neither the ingest nor the seal.
3. The original arrives, loses, and takes over the restored history.

Its rows are not salvaged, and a removal of earlier uploads deletes the upload from the new store. The old store still has it.
The restore [cannot know](what-no-store-knows.md) of the seal. But the original can see that the head lacks a link that it settled, so its takeover now refuses.
It cannot salvage instead, since it forgets an ingest once that is settled.

`--moved-to OLD --old-store-gone` keeps the rows. `--old-store-gone` alone gives them up, even if it was added for another reason. Outside a move, so does `--allow-missing`.
The test is `TestAMoverDoesNotAdoptARestoreThatLacksWhatItHasSettled`.
