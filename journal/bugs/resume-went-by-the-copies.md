# `tamp credential resume` went by the other shards' copies

**Found** by a model, on a secured cluster of six real members. The second release has it too.

**How it showed.** After an override, `resume --all` began while shard 0 was down for a few seconds. It revived an admin credential that the override had lost, left a valid one suspended, and exited 0.

**Cause.** While shard 0 is down, a listing joins the copies. The Go client dropped the mark that says so, and the command made each listed credential again once shard 0 was back.

**Fix.** The command uses `ListDecidedCredentials`, which waits for shard 0's own list.

**Cost.** None: a resume needed shard 0 anyway.

**Test.** The end of `TestScripts/lost-credential`.
