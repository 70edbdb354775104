# An interrupt left Python's follower of many tables stale

**Found by** a model that tested the unchanged programs.

**How it showed.** After a `KeyboardInterrupt` that the program survived, `next` said that the tables were idle, and went on renewing `safe_until` for an old version.

**Cause.** The follower moved its cursor first, and made the answer later. It found changes by comparing one batch with the one before.

**Fix.** It compares its tables with those that the caller last got.

**Cost.** None.

**Test.** `test_an_interrupt_loses_no_change`.
