# One late row stopped a Python writer's table for good

**Found by** a model that wrote an ingester by the manual. Once its table had a retention, one expired sample made every later append of that tenant fail.

**Cause.** The commit was refused whole, and the record stayed in the log, so the offset never moved. The error had no class of its own, and gave the cutoff only in its text.

**Fix.** An append with offsets commits its other runs under the same lease, as Go's `AppendAll` does, and reports the rows that it left out. Retention would have dropped those at once. Any other append still adds nothing, and raises `LateRowsError`, which has the cutoff. So does one for a downsampled window, since leaving that out would lose rows.

**Test.** `test_an_expired_row_stops_no_writer_of_a_log`.

**Cost.** A program that relied on the refusal must look at `expired_rows`.
