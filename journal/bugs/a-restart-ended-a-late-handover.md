# A restart ended a late handover

**Found by** a model that tested the unchanged programs.

**How it showed.** A spare member began to recover a dead member's seat, and a second member died. The third member's process restarted, and the first returned with its disk. Two of three replicas were sound, and the shard never served.

**Cause.** The old holder may hand over only if the other members vouch that no generation has run since its own. They knew that only in memory.

**Fix.** A replica stores that knowledge until the seat's new holder runs. It recalls it only from a disk that its sync marker vouches for, so the restart is no different from a pause.

**Test.** `TestALateHandoverSurvivesARestartOfTheMemberThatVouchesForIt`.

**Cost.** One more field in a replica's stored state, during such a move. Earlier releases ignore it.
