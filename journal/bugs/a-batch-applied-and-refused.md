# A `Batch` was carried out and answered 429

**Found by** a model, as a tester of the HTTP API on a real cluster.

**How it showed.** A commit and 9,999 `begin_ingest` calls for tables with 4 kB of options got "message larger than max". The commit was applied, and the leases were held by nobody.

**Cause.** Each lease repeats its table's spec, and nothing bounded the one message that holds all the answers.

**Fix.** A batch takes leases in steps, each of which fits in what is left of 30 MiB even if every spec is the largest. Those for which there is no room are throttled, and
were never taken. Reasons are cut at 2 KiB. Releasing leases that did not fit was rejected, since all of them would have been in memory first.

**Cost.** A batch of more than about 420 leases takes one more log write for each 420.

**Test.** `TestABatchCarriesOutOnlyWhatItsAnswerHasRoomFor`.
