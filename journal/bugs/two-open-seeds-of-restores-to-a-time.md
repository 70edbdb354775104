# Two open seeds of restores to a time

Both are seeds of `TestDisasters` at 27ec1b16. The first is traced, but has no fix and no test of its own. The second is fixed. The checker excuses neither.

## 3517150: inputs go unchecked after two restores

1. A merge turns A and B into M.
2. A restore goes back to before that, and its cluster merges A and B again, into N.
3. A second restore goes to a time at which M was live. It drops N.

A and B are now garbage of N's merge, whose output has left with no heir. M's merge is still checked, but its removal names no paths.
So A and B go whatever that check finds, and damage to M could not be mended. M was sound in this seed.

To try: when a restore brings back a removal whose paths a later one has, take them from the later one.

## 3518963: a takeover leaves settled rows behind

1. The bucket is copied. The cluster acknowledges an ingest, and settles it with the seal of a move to the copy. It stalls before it arrives.
2. A restore with `--at` and `--allow-missing` starts from the copy, whose chain has neither the ingest nor the seal.
3. The original arrives, loses, and takes over the restored history.

Its rows are not salvaged, and a removal of earlier uploads deletes the upload from the new store. The old store still has it.
The restore [cannot know](what-no-store-knows.md) of the seal. But the original can see that the head lacks a link that it settled, so its takeover now refuses.
It cannot salvage instead, since it forgets an ingest once that is settled.

`--moved-to OLD --old-store-gone` keeps the rows. `--old-store-gone` alone gives them up, even if it was added for another reason. Outside a move, so does `--allow-missing`.
The test is `TestAMoverDoesNotAdoptARestoreThatLacksWhatItHasSettled`.
