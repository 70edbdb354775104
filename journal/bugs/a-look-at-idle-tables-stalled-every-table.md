# A look at idle tables stalled every other table

**Found by** a model, in two ways. When 256 writers read their offsets in 4,000 idle tables, other tables' jobs started up to 28 s late. When 100 readers each began to follow 10 of 100,000 tables, they started up to 12 s late.

**Cause.** Both calls unpacked every idle table of a shard, with all its producers, in the shard's turn. Only then did they look at its name, or at the one producer.

**Fix.** `ListOffsets` visits only the tables that are awake in the turn. It reads the idle ones afterwards, from a frozen copy of the shelves, and [only the fields that it needs](../../internal/core/table/glance.go). A first listing of a prefix, a list of tables and a search find up to 4,096 tables of a shard by an index of names. From level 6, a header no longer has many producers, which makes every other look cheap too.

**Tests.** `TestANarrowPrefixVisitsOnlyItsOwnTables`, and `TestProducersOnDiskGiveTheSameOutcomesAndNeverWait`, which compares the offsets after every step.

**Cost.** The index takes about 30 bytes for each table.
