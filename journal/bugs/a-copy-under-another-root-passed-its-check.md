# A copy under another root passed its check

**Found by** a model, on the real programs. `tamp backup check --root copy` passed though that folder had no data file, and a restore from it failed only after it had made the cluster.

**Cause.** The chain was read under the given root, and the files under the one in its settings.

**Fix.** No state is loaded from another root than its own.

**Test.** `TestAChainThatWasCopiedUnderAnotherRootIsRefused`.
