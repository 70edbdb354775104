# A client of a copy learnt the original's addresses

**Found by** a model, with real processes and a copy of the data folders at other addresses.

**How it showed.** Once the members had ever changed, 7 of 12 tables that were made through the copy's addresses were in the original.

**Cause.** The copy lists the addresses that it was copied with, and the original answers there under the same cluster id.

**Fix.** The list names the process that the node knows at each address. Go and Python use a new address only if that very process answers there. It costs no further call.

**Tests.** `TestAClientOfACopyDoesNotLearnTheOriginalsAddresses`, and the last test of Python's `test_members.py`.
