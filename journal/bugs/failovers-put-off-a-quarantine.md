# Each change of leader began a quarantine's ten minutes anew

**Found by** a model that tested the core on real processes.

**How it showed.** A leader was restarted five minutes into a quarantine, and no retry came at ten. By reading, a change of the table's policy did the same.

**Cause.** The wait was counted only in the leader's memory.

**Fix.** From level 2 the job records when its wait began, on the age clock, and an idle shard with a quarantine logs that clock once a minute.

**Cost.** One entry a minute in such a shard.

**Test.** `TestAQuarantineIsTriedAgainOnTimeWhateverTheLeaders`.
