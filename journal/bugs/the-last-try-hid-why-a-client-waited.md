# The last try hid why a client waited

**Problem.** On a busy machine, the Python client reported "timed out" although the node had said that its store lease had ended. The client keeps only the latest trouble for each address. Its last try gets whatever time is left before the deadline, which may be a millisecond, and that try's timeout replaced the node's reason.

**Options.** Skipping a last try that has little time could give up on a call that would have succeeded. Always preferring a node's reason would hide that the node later went silent. So the client ignores only a timeout that ends at the call's deadline, and only if it already has a trouble for that address.

**What failed.** `test_store_lease.py` showed the fault only under load. `test_a_try_that_the_deadline_cuts_short_does_not_hide_the_reason` reproduces it on a simulated clock.

**Cost.** None for calls that succeed. A node that goes silent just before the deadline is reported with its earlier trouble.
