# A replaced machine kept its successor recovering

**Found** by a model, with five replicas on real processes. The successor could not reach one member, and the old machine returned. The successor was recovering three quarters of the time, and three live members committed nothing.

**Cause.** Members passed on new addresses only when they connected, so that one member went on admitting the old machine. Once [messages named all generations](a-member-that-missed-a-recovery-counted-the-old-holder.md), the two machines outbid each other through it.

**Fix.** Every receipt passes on the addresses, and a member ends the open streams of a machine that has been replaced.

**Test.** `TestAMoveIsPassedOnOverAnOpenConnection`, `TestAReplacedMachineIsCutOffOnceItsSuccessorIsHeardOf`.

**Cost.** A few bytes in each receipt, for each member that has moved.
