# Files left their packs far later than promised

**Found by** a model. Of 8,000 packed files in one table, 6,464 were still packed 20 s past the bound of promise 9, beside idle workers. With one file in each of 8,000 tables, the last was 18 to 31 s late.

**Cause.** A walk threw away the starts for which its table had no room, and then rested for 1 ms for each run, as if it had finished. And the chore waited for one log entry for each table in turn.

**Fix.** A walk keeps up to 2,048 starts, and goes on as jobs end. The starts of 256 tables share one wait for the log. Both cases now end within the bound.

**Test.** `TestEveryPackedFileIsCopiedOutOnTime`.

**Cost.** While a table has starts that wait for room, the chore looks at its shard's tables with packs every 50 ms, and not every second.
