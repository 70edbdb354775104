# A replica that differed went on answering

**Found by** a model that read the journal. A test then showed that the named member kept the lead, and served reads.

**Cause.** A difference only stopped deleting.

**Fix.** A replica that a majority disagrees with refuses reads, so that clients go elsewhere. While it leads it takes no command, and hands over.
It still stores the log and votes, and serves again once it agrees.

**What remains.** Digests are compared every 10 s, so a wrong replica can answer until then. Two that disagree, with no third, both serve.
The digest [now covers all of the state](the-digest-left-out-much-of-the-state.md).

**Cost.** Such a leader's shard waits until a sound follower has caught up.

**Test.** `TestAReplicaThatDiffersFromAMajorityNeitherLeadsNorAnswers`.
