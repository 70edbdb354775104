# A replica that differed went on answering

**Found by** a model that read the journal. A test then showed that the named member kept the lead, and served reads.

**Cause.** A difference only stopped deleting.

**Fix.** A replica that a majority disagrees with refuses reads, so that clients go elsewhere. While it leads it takes no command, and hands over.
It still stores the log and votes, and serves again once it agrees.

**What remains.** Digests are compared every 10 s, so a wrong replica can answer until then. Two that disagree, with no third, both serve.
The digest [now covers all of the state](the-digest-left-out-much-of-the-state.md).

**Cost.** Such a leader's shard waits until a sound follower has caught up.

**Test.** `TestAReplicaThatDiffersFromAMajorityNeitherLeadsNorAnswers`.

## Comparing before each answer (tried, and left out)

In a trial on three replicas in one process, a follower took a digest for a read, and waited for the leader's verdict on it.

| The state is damaged | Wait, in simulated time | The replica then refuses |
| --- | --- | --- |
| Never | 50 ms | No |
| Before the digest | 50 ms | Yes |
| Just after it | 50 ms | No |

That log was at rest, so the verdict was already known. In a busy shard the others must take a digest at the same place, which is a logged entry and a pass over every lease for each batch of reads.
It narrows the window and cannot close it: an answer is built in one machine's memory after any check. Only a client that compares two members' answers would be safe.
`TestKnownBugADamagedReplicaAnswersUntilItIsCompared`.
