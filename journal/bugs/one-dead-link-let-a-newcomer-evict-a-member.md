# One dead link let a newcomer evict a running member

**Found** by a model, on real processes. A node was started with a running member's name and `--advertise`, while one link to that member was down. It took the member's place everywhere. So did a replaced machine that returned.

**Cause.** One peer's word that the member did not answer was enough. That used to harm only that peer, until [addresses were passed on at once](a-replaced-machine-kept-its-successor-recovering.md).

**Fix.** A node that would take a place asks all the other members, and stays out if any of them reaches the member. One that reaches only peers which cannot is still let in: to them the member is dead.
The question names the asking process. Before, a member that had taken its place back, and was then rolled back, was told that it was already running, and stayed refused for good.

**Test.** `TestANewcomerEvictsNoMemberThatOnlyOnePeerCannotReach`, `TestAReplacedMachineEvictsNoSuccessorThatOnlyOnePeerCannotReach`, `TestAMemberThatTookItsPlaceBackRecoversFromAnOlderDisk`.

**Cost.** While a member is silent, a move is announced up to 3 s later, and a replacement's 6 s.

**The first fix was incomplete**, as another model found on real processes. A copied folder, or a replaced machine that had never advertised, announced its address before it asked. It now asks first.
A node of another cluster at a dead member's address could refuse a replacement, so the question names its cluster. A member of the last release could refuse a node its own place, so a refusal that names the asker's address is ignored.
`TestACopiedFolderAnnouncesNoAddressWhileAPeerReachesItsOriginal` and `TestOnlyAnotherProcessOfTheSameClusterKeepsAPlaceTaken` show these.

So was the second, for [a copy that starts before its network](a-copy-that-started-before-its-network-evicted-its-original.md).
