# A writer that ran out of time was told that it was denied

**Found by** a record of what clients were told under faults: 4 of 3,261 calls of `AppendAll` with a credential that was limited to some tables.

**How it showed.** The outcome was "refused", for a table that the credential may write. A caller that trusts that outcome drops the rows, since a repeat should be refused too.

**Cause.** Such a credential gets no blocks of tokens, and writes under single leases. A call whose time ended while it waited for its turn gave the last refusal of a block as its cause.

**Fix.** Only throttling is given as the cause. Any other wait that runs out of time is an interruption.

**Test.** `TestAWriterThatRunsOutOfTimeIsNotToldThatItsBlockWasDenied`.
