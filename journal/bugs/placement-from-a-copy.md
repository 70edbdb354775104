# A copy of a member could pass its placement to the real ones

**Found by** a model that read the code. Another showed it in a test of nodes in one process.

**How it showed.** Gossip in a member's name was believed, whoever sent it. A copy that holds the only replica of shard 0 can decide placements, and a real member that takes one deletes the replicas that it no longer lists.

**Cause.** Unlike the peer streams, gossip did not call its sender back.

**Fix.** A member that hears of a newer placement asks the process at the sender's address for it. That costs one call for each change.
A stranger cannot be called back. One that was added to a copy, and dials the original's addresses, could mislead a member that was restarting. It is now believed only if it holds a seat that has finished moving, which such a node never does.

**Tests.** `TestACopyOfAMemberCannotPassOnAPlacement` and `TestANodeThatWasAddedToACopyMisleadsNoMemberThatIsOutOfTouch`.
