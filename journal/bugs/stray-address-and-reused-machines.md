# A client counted addresses that its members had left, and not those that they had moved to

**Found by** a model, with real processes and no fault.

**How it showed.** Cluster A moved to new machines, and B was made on its old ones. A client with B's three addresses and one stray one of A's sent a quarter of its writes to A.
And a client with two addresses refused its own cluster while one of them, a replacement at a new address, was down.

**Cause.** A cluster was credited with every address in its placement, which keeps removed members and knows nothing of moves. The first answer then settled it, before the others had been asked.

**Fix.** A status lists where the members are now, and only those count, in Go and in Python. One answer settles it only if that cluster is ready and lists every address. Otherwise the nodes' own word does, and a listed address counts once it has stayed silent.

**Cost.** A new client whose addresses are mostly ones that members have left is refused, and told to give the present ones. Nothing can tell it from a client of a stranger that is down.

**Tests.** `TestAStrangerDoesNotCountTheMachinesThatItOnceHad`, `TestAClientCountsAMemberThatIsDownAtItsNewAddress`, and Python's `test_members.py`.
