# A salvage applied an Iceberg append twice

**Found by** a recording of clients under faults. An append was committed and saved. A stale copy of the disks then committed a delayed repeat of the request, and lost. After its takeover, a salvage added that too.

A salvage knew producers' sequences, but not the keys by which an append applies once. Now a takeover compares the two histories' keys.
If the winner has claimed one for another ingest, or may have forgotten it, the salvage stops there and says that the table may have the rows.
The winner also inherits the loser's other keys, so a repeat after the takeover is refused.

The test is `TestARequestThatTwoHistoriesHeardIsNotAppliedTwiceByASalvage`.
