# A wiped member that joined through a replaced machine stayed out

**Found** by a model, on real processes. 5179be2 does the same.

**How it showed.** n3 was replaced, n2 then announced an address, and the old n3 returned. n2 lost its disk, and started without `--advertise`, with the old n3 first in `--join`. Its peers said that it had moved to its own address, and so had been replaced. A restart did not help.

**Cause.** A node that joins stores the moves of whichever node answers, and the replaced machine lacked n2's. A member never learns its own move from a peer, so that a replaced machine cannot pass for its successor.

**Fix.** A member that is refused asks that peer for its own latest move, and calls the address in it. If it reaches its own process, it takes the move. A lone replica does not, since it would be an old copy with nobody to catch up from.
Asking every member at the join was weighed and not tried: it delays a recovery by 3 s while one is silent, and fails if only the replaced machine answers.

**Cost.** A node that stays refused asks one question a second. A peer of the second release refuses the question, so one upgraded peer is needed, or `--advertise` as before.

**Test.** `TestAWipedMemberRecoversThoughItJoinsThroughAReplacedMachine`, and the guard `TestAMemberTakesItsOwnMoveFromAPeerOnlyIfItLeadsToItself`.
