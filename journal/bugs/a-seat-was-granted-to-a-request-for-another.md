# A seat was granted to a request for another

**Found by** a model, in 1 of 4,000 seeds of the replicas' simulated faults with moves and overrides.

**How it showed.** A shard was stuck, with a seat that nobody held. A member had started one seat with the log of another, which could also have lost acknowledged entries.

**Cause.** A request for a seat named only its epoch, and goes to every member of the group. Epochs are counted for each seat. A member with an old placement asked for one seat, while the placement of the day gave it another at the same epoch,
and that one's holder granted it. It takes a move that was cancelled and a second to the same member, which has heard of neither change or has been rolled back.

**Fix.** The request names its seat. An earlier release ignores that, so the new holder also refuses a grant unless the grantor has it as the holder of the seat that it asked for.

A second model saw the same gap in the request of a census that waits, and that is now refused too.

**Cost.** One field.

**Test.** `TestASeatIsNotGrantedToARequestForAnother` and `TestASeatIsNotGrantedLateToARequestForAnother`.
