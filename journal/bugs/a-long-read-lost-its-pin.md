# A long read loses its pin after an hour

**Found by** a model that compared the manual with the brief. It is still open.

**Cause.** The maximum age counts from the grant, on purpose. It is the only bound on how long a reader keeps a table's garbage, and with it the values of deleted rows.

**Tried, and undone.** Counting the age from the reader's last progress, as other leases do, with `tamp scan`, `tamp verify` and the clients reporting it. A long read then kept its pin.
But so did any reader that only raised its count, which fails `TestAPinEndsAtItsMaximumAgeHoweverItIsRenewed` and the promise that garbage goes in bounded time.
It also did nothing for one long query in pyarrow or DuckDB, which reports no progress.

No rule gives both a pin without end and a bound on garbage. `max-pin` chooses the bound. A read that outlasts it fails, and leaves no rows out.

**Test.** `TestAPinLastsWhileItIsRenewed` shows it.
