# Two creations at once both added their rows

**Found** by a model, in a test of the real programs.

**How it showed.** Two runs of one `CREATE TABLE AS` both succeeded, and the table had every row twice.

**Cause.** `CreateTable` succeeds for an equal spec, so that it can be repeated. A rival passed for a repeat.

**Fix.** After creating a table, the catalog commits sequence 1 of the producer `iceberg-creator`, with no rows. Only one request is told *committed*, and the others get 409.

**Not chosen.** A request's id in the table, which would need a level, and so leave a cluster exposed until its upgrade is finished.

**Cost.** One more commit for each table that an engine creates, which so starts at version 1.

**Test.** `TestOnlyOneOfManyCreationsAtOnceSucceeds`.
