# Writers failed during a move of the store

**Found by** a model that moved the store under real writers.

**How it showed.** In 12 moves, about 20 of Python's appends failed with "3 leases in a row ended". `tamp put` exited with "late".

**Cause.** The move's fence made every result late, and leases were still granted, so Python spent its three at once. `tamp put` never took a second.

**Fix.** While the fence stands, new ingests, blocks and jobs are throttled, which every client waits out. `tamp put` takes up to three leases, in the same table. A Go program still hears *late* for an ingest that was open, and its next `BeginIngest` waits.

**Cost.** No job starts during the move's last look.

**Tests.** `TestAFenceThatWasLeftBehindIsLowered`, `TestAPutFollowsAMoveOfTheStore`, `TestALatePutGoesToNoNewTableOfThatName`.
