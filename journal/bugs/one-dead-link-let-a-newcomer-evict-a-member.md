# One dead link let a newcomer evict a running member

**Found** by a model, on real processes. A node was started with a running member's name and `--advertise`, while one link to that member was down. It took the member's place everywhere. So did a replaced machine that returned.

**Cause.** One peer's word that the member did not answer was enough. That used to harm only that peer, until [addresses were passed on at once](a-replaced-machine-kept-its-successor-recovering.md).

**Fix.** A node that would take a place asks all the other members, and stays out if any of them reaches the member. One that reaches only peers which cannot is still let in: to them the member is dead.
The question names the asking process. Before, a member that had taken its place back, and was then rolled back, was told that it was already running, and stayed refused for good.

**Test.** `TestANewcomerEvictsNoMemberThatOnlyOnePeerCannotReach`, `TestAReplacedMachineEvictsNoSuccessorThatOnlyOnePeerCannotReach`, `TestAMemberThatTookItsPlaceBackRecoversFromAnOlderDisk`.

**Cost.** A replacement joins up to 3 s later while a member is silent.
