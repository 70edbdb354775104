# Mending went by one member's memory and view

**Found by** a model that tested the unchanged programs.

**How it showed.** A dead member's replicas never moved while shard 0 changed its leader more often than `--mend-after`. One cut link to that leader took a live member's replicas. And seven of twelve replicas stayed with a dead member because their planned target had no room, though four other members had.

**Cause.** The mover kept the time of death in its own memory, counted a member as dead if it could not reach it itself, and never changed a target.

**Fix.** Every member reports how long it has not reached each other one. A member is mended once most of those that answer have not reached it for that long. A dead member's seat whose target is short of disk or memory goes to the member with the fewest seats that the rule for zones allows.

**Test.** `TestAChangeOfTheMoverDoesNotPutOffAMend`, `TestAMemberThatOnlyTheMoverCannotReachKeepsItsSeats` and `TestAMendPassesOverAMemberWithNoRoom`.

**Cost.** A few bytes for each member in a status. The wait still starts afresh if most members and the mover restart within it.
