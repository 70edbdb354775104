# A leak of leases stopped others in its own table

**Found by** a model that tested the limits on leases.

**Cause.** A table and a holder have the same limit, half of the shard's. So one holder's leak in one table reached both at once.

**Fix.** The table's limit is four times what is free for a holder with under 1,024 leases, and eight times for one with under 128. One leak stops at 200,000, and 600 of them at 320,000, and another client still gets leases there.

**Not chosen.** No limit on the table for small holders: a leak under ever new names would then stop every table. It looks just like many sound clients, so it still stops its own table, at 355,556.

**Cost.** Such a leak leaves the other tables 44,000 leases and the reserve, where it left 200,000.

**Tests.** `TestALeakOfLeasesStopsNoOthersInItsOwnTable` and `TestALeakUnderEverNewNamesLeavesRoomForOtherTables`.
