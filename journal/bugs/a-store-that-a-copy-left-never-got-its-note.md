# A restore from a store that a migrated cluster had left revived a credential

**Found** by a model, testing real programs.

**How it showed.** A cluster moved its store as a copy, was accepted, and revoked an admin. A restore from the old store went ahead, and the admin worked again.

**Cause.** `RepeatLeftNote` gave up if `store_move.as_copy` was set. That is never cleared, so it also gave up after the acceptance, and for every later move.

**Fix.** It waits only while the move is not accepted, and then writes the note, within 10 s.

**Still open.** Until the acceptance, nothing tells the cluster from a rehearsal, so the old store has no note. The README's row for stores that were left says so.

**Test.** `TestAStoreThatACopyLeftGetsItsNoteOnceTheNewOneIsAccepted`.
