# Some backups that an override forgot never expired

**Found** by a model, testing real programs.

**How it showed.** The lost history had raised `backups-kept` from 2 to 5, and two of its four backups stayed for good.

**Cause.** The override noted only as many as the survivor's setting kept.

**Fix.** It also notes those that the newest lost backup has in its register.

**Cost.** An override reads that backup's shard 0.

**Test.** `TestForgottenBackupsExpireThoughMoreWereKeptThanTheSurvivorKnew`.
