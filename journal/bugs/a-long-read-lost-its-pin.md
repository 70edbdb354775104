# A long read loses its pin after an hour

**Found by** a model that compared the manual with the brief. It is still open.

**Cause.** The maximum age counts from the grant, on purpose. It is the only bound on how long a reader keeps a table's garbage, and with it the values of deleted rows.

**Tried, and undone.** Counting the age from the reader's last progress, as other leases do, with `tamp scan`, `tamp verify` and the clients reporting it. A long read then kept its pin.
But so did any reader that only raised its count, which fails `TestAPinEndsAtItsMaximumAgeHoweverItIsRenewed` and the promise that garbage goes in bounded time.
It also did nothing for one long query in pyarrow or DuckDB, which reports no progress.

**No fix keeps both promises.** A reader that is still reading, and one that forgot to close its snapshot, send the same renewals. Guarantee 11 has the second one's garbage go within some time, so the first one's pin ends by then too.
`max-pin` chooses that time. The brief asks for neither, only that a snapshot has every key once.

**The loss is not silent.** With real processes and a maximum of 2 s, the files were deleted under four readers. `tamp scan` exited with 1 in both formats, and named the pin's age. Python's `dataset()` named it too,
and a dataset that was already made failed for the missing object. None gave a part as the whole. In Go the snapshot's context ends: `TestASnapshotIsToldWhenItsPinReachesItsMaximumAge`.

**Test.** `TestAPinLastsWhileItIsRenewed` shows it.
