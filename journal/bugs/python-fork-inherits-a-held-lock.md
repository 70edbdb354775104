# A forked process hung on a lock that its parent's thread held

**Found** by a model, in a test of the real programs. A child hung in its first call on its parent's `Client`. Beside 12 busy threads, 219 of 600 did.

**Cause.** A fork copies a lock as held, but not the thread that would release it. That went for the client's lock, a pin's event, the relay's and the checksums' locks, and Python's own lock on botocore while that loads.

**Fix.** Each process has its own locks, and only a pin's owner touches its event. A fork waits while botocore loads, and for an encrypted upload as for any other.

**Cost.** That wait.

**Tests.** `test_a_fork_uses_a_client_whose_lock_is_held`, `test_a_process_that_is_forked_while_botocore_loads_asks_for_a_checksum`.
