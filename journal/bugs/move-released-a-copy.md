# Another address of the same store released a copy of the cluster

**Found** by a model, reading the code, and then shown in a test of real programs.

**How it showed.** A copy that waited as "the data folders were copied" deleted and made backups again after a move to a proxy of its original's store.

**Cause.** A move ends a shard's trouble, and nothing checked that it led to another store.

**Fix.** While a shard says that it is a copy or has one, a move is refused unless the old store answers, and lacks the note that was just written to the new one.

**Cost.** A moved cluster whose old store is gone must be accepted first.

**Test.** `TestACopyIsNotReleasedByAnotherAddressOfTheSameStore`.
