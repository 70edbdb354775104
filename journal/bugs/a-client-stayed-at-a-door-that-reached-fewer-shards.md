# A client stayed 5 s at a door that reached fewer shards

**Found by** a model that read the code. Another showed it against scripted nodes.

**How it showed.** With one shard down everywhere, a Go client whose door was cut off from a second stayed there for 5 s, and its calls to that healthy shard waited.

**Cause.** A client left at once only for a node that was ready, which means that it reaches every shard. [That rule](../copies-for-a-slow-leader.md) keeps clients from touring the doors of a slow leader.

**Fix.** After half a second it also leaves for a node that reaches the most shards, if its own node says that it does not. Doors that reach the same number still keep their clients.

**Cost.** A further request for status, four times a second, while the door says "elsewhere" and no node is ready.

**Test.** `TestWithAShardDownAClientLeavesOnlyADoorThatReachesFewer`.
