# A credential worked again after a second override had lost its incarnation

**Found** by a model that read the code, and shown by another on a secured cluster of six real members.

**How it showed.** An admin credential was made after an override of shard 0. A second override went on from a disk that had seen neither, while shard 1 was down. When shard 0 failed again and shard 1 came back, the credential worked, though a member that knew of the second override was in reach.

**Cause.** A member's last list from shard 0 [spoke only of incarnations that had ended](lost-credential-worked-again.md) in its own history. That history did not have the credential's.

**Fix.** A list now names its own incarnation. If it is from after an override, it speaks of every other, and so also of copies of level 1, which name none. A list is ignored if another knows that its incarnation has ended.

**Cost.** A new field in the list. A good credential's copy can be suspended while shard 0 is down: at level 2 if it was made after a second override that a member in reach has missed, and at level 1 if it was made after an override and after the last list of every member in reach.
It works again when shard 0 does. Nothing changes in a cluster that was never overridden.

**Test.** `TestScripts/lost-credential-lost-incarnation` and `TestWhichCopiesAreTakenForLost`. `lost-credential-late-shard` was also run once on a cluster that the second release had made, at level 1: it failed before the fix and passed after it.
