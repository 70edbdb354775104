# A replay of removed rows was called a duplicate

**Found by** a model. After `remove-file` of a lost file, its producer's replay heard that it was committed before, and exited with 0. The table was empty.

**Cause.** A removal made the table forget its producers' commits only if a recovery had given that file up.

**Fix.** From level 6, every removal does. The replay then hears that its sequence is used.

**Tests.** `TestAReplayOfRemovedRowsIsNoDuplicate`.

**Cost.** After a removal, replays of the table's other commits also hear that their sequence is used. They still add nothing. The history checker had demanded *duplicate* there, and now allows either answer if a removal may lie between a commit and its replay.
