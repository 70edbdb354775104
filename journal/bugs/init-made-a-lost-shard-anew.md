# A repeated init made a lost shard anew, and could not finish an interrupted restore

**Found by** models, with real processes: one wiped a member and repeated `tamp init`, and one killed a node in the middle of `init --restore`.

**How it showed.** With more members than replicas, init gave an empty member a second birth. Its shards began again under the same incarnation, issued the same tokens, and overwrote the objects that a backup named.
It was shown with one replica, and then with three and five. The other way round, an interrupted restore was refused as "already made", and nothing could finish it.

**Cause.** Init guessed from the other members' tables and leaders whether it had reached a node before. Shards that lay wholly on the first members started at once, and those on the lost ones left no trace elsewhere.

**Fix.** There is now a record. With more members than replicas, a founder starts no replica until every other has stored that init reached it. An empty node asks the others before it takes a birth, so `POST /v1/init` is as safe as the command.
A member of an earlier release has no such record, and so says that init has reached everyone.

**Cost.** Such a cluster serves nothing until init has reached all its members, and they must reach each other during init.

**Rejected.** Having the node announce itself before its birth: a crash between the two would have made init impossible to finish.

**Tests.** `TestInitDoesNotMakeALostShardAnew` and `TestNoShardStartsUntilAnInterruptedInitIsFinished`.
