# A cell whose runs were on disk starved beside workers in backoff

**How it showed.** In `TestSeeds` 402060725 at cea13d4a, two jobs started over 2 s late beside idle slots. Every worker was in [backoff](../backing-off-by-table.md) from the table.

**Cause.** A claim found the cell's runs on disk, and asked for them. Since its worker was in backoff, it was also told to stay away for 100 ms. The leader's memory was so short that the runs had left it again by then, and so on. The cell was cold at 113 of 133 claims.

**Wrong guesses.** The workers' own gate, and then the 150 ms that other workers get first.

**Fix.** A table that has runs being read leaves the queue until they come, as it does for any worker, and nobody is sent away. With that line alone, the seed passes at cea13d4a.

**Test.** `TestAWorkerThatIsBackedOffIsNotSentAwayFromACellThatIsBeingRead`.
