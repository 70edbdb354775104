# A busy Python client was lost when all members were replaced quickly

**Found** by a model, running the runbook's `node add` and `node remove` one after the other, which took under 4 s. Every later call failed.

**Cause.** The client asked for the members every 5 s, and the removed ones were gone by then.

**Fix.** Every HTTP answer has the header `tamp-members`, and the client asks as soon as that changes. Asking more often would only have made the gap smaller.

**Test.** `test_a_client_learns_the_member_that_replaces_its_own`, once with the header alone and once with the timer alone.
