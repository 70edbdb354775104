# A rebuild put rows with equal keys in another order

**Found by** a model. `tamp recover` rebuilt a file of an unsorted table with its rows out of order, and exited with 0. Replays by two producers came back in the order of the replays.

**Cause.** A digest is a sum, so any order matches. The first try merges all survivors at once, in an order that is right only for files that share no key with those that a merge had moved.

**Fix.** [A match counts](../../tableops/rebuildorder.go) only if the records give the order, the bytes are the same, or no key has different rows. Otherwise the rebuild repeats each merge in turn, and if that cannot be done it asks for consent.

**Tests.** `TestARebuildKeepsTheOrderOfRowsThatAMergeHadMoved` and `TestReplaysInAnotherOrderNeedConsent`.

**Cost.** Such a rebuild reads its result once more, and may merge twice.
