# Workers with a credential for some tables were lost when the members changed

**Found by** a model, replacing every member of a secured cluster of real processes.

**How it showed.** The worker went on dialling the removed members, and its pool's jobs never started.

**Cause.** A limited credential may make only the calls that are listed as safe, and `ListAddresses` was not.

**Fix.** It is listed. It names no table, and `Status` already shows the members. It costs nothing.

**Test.** `TestATeamsWorkerLearnsOfNewMembers`.
