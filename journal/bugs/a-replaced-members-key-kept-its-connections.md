# A members' key that was replaced kept its connections

**Found by** a model, on real processes.

**How it showed.** A node missed all three rolls of the members' key. 45 s later it still got every commit and voted, and `ok-to-stop` counted it.

**Cause.** A key was checked only at the handshake.

**Fix.** Both ends judge each connection again whenever their keys change.

**Cost.** The last roll closes the connections that were made before the second, which can cause an election.

**Test.** `TestAMembersConnectionEndsOnceItsKeyIsNoLongerTrusted`.
