# AppendAll hid rows that it had set aside

**Found by** a model. Two replicas flushed one stretch of a log that had an expired row. In 38 of 40 flushes, the slower one returned no error and an empty `SetAside`, though that row was in no table.

**Cause.** Each left the expired run out and committed the rest. The slower one's second commit was a duplicate, and `AppendAll` cleared `SetAside` for every duplicate.

**Fix.** A duplicate keeps what was set aside, so the call returns an `AppendError`.

**Test.** `TestADuplicateStillReportsTheRunsThatWereSetAside`.

**Cost.** None.
