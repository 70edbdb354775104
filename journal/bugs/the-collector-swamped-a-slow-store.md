# The collector swamped a slow store, and the cluster stopped

**Found** by a model.

**How it showed.** On a store of 200 requests a second, the garbage of 20,000 jobs ended the store lease, and no table was served for 75 s.

**Cause.** Each of 24 shards kept 128 reads in flight, whatever the store's latency. Looks and links waited 8 to 16 s behind them.

**Fix.** A node has [one budget](../one-budget-for-the-background.md) for checks, sweeps and deletes, which shrinks when reads are late.

**Test.** `TestBackgroundReadsFillAStoreButNotItsQueue`, and `TestADeleteThatWaitedForTheBudgetIsCheckedAgain`.

**Cost.** A node has at most 256 such requests in flight. Garbage waits longer while workers keep a store's queue over half a second long.
