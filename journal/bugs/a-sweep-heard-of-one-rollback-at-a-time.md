# A sweep heard of one rollback at a time

**Found by** the simulator. Twelve shards had lost links, and a shard's uploads of earlier epochs were still there long after the operator had asked for their removal.

**Cause.** Before a sweep deletes, it asks every other shard whether that one has seen the store rolled back. It failed at the first news, and asked no further shard. Each failure doubled the chore's rest. A real node asks 32 shards at once, and so loses less time than the simulator, which asks them in turn.

**Fix.** It takes in every shard's news, and then fails once.

**Tests.** `TestOneLookHearsOfEveryShardsRollback`.

**Cost.** None.
