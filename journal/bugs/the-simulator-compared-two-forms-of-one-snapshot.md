# The simulator compared two forms of one snapshot

**Found by** a model, in seed 301000132 of `TestDisastersDuringTheMigration` at c4993caf.

**How it showed.** Two snapshots at index 2 were said to differ.

**Cause.** It was a false alarm. A leader converts an earlier level's state as soon as its term's first entry commits, and its followers do so at the next. So the leader's snapshot at that index was of level 3, and the follower's of level 2.

**Fix.** The check converts the older form, and demands the same bytes as the newer. Snapshots of the older form must still equal each other too.

**Cost.** None.

**Test.** With only this change on that commit, the seed passes.
