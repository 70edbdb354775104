# A node took other nodes' queue for the store's distance

**Found** by a model.

**How it showed.** On a store of 200 requests a second or fewer, a look waited up to 1.9 s behind background reads, and not 1 s.

**Cause.** A read was late at twice the quickest one plus half a second. A node that began behind a queue had never seen a quick one.

**Fix.** A read is late at 0.8 s. A node allows more only after it has been late for 5 s at its least limit, by when the others have backed off too. It then cuts by half, which would show a queue that it had since made its own.

**Test.** `TestBackgroundReadsFillAStoreButNotItsQueue`, with its limit of 1 s, and `TestSlowAnswersThatAreNoQueueDoNotHoldTheBudgetDown`.

**Cost.** The usual queue on a full store is 0.7 s, and not 0.55.
