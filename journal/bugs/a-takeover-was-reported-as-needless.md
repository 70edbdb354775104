# A takeover, a salvage, an override and an init were reported as not done

**Found** by a model, by making each call of the Go client behind a proxy that answers after the node has acted.

**How it showed.** After a takeover whose answer was lost, the client's retry reported that no shard needed one. So nobody was told to salvage, or that deleting was paused. A salvage likewise reported nothing to salvage.
An override and an init that a proxy answered with gRPC's denial were called refused.

**Cause.** These calls did not go through the one place that remembers an unanswered try.

**Fix.** They do now. An empty report after such a try is an unknown outcome, and `tamp takeover` prints what follows a takeover. A restore or a clone goes on, since it only needs every shard to be open.

At first a salvage's report had to be wholly empty. A model then showed that one which only names other lost changes still said that there was nothing to salvage. Now it is enough that it committed and gave up nothing.

**Cost.** Such a command fails where it used to succeed. Its repeat succeeds.

**What is left.** The lost report is not kept, so its counts, and the deletions that it named, are not shown.

**Test.** `TestNoAnswerOfAProxyMisleadsATakeoverOrASalvage`, and its neighbours. `TestEveryCallOfTheGoClientIsMadeBehindAProxy` fails if a method of the client has no such test.
