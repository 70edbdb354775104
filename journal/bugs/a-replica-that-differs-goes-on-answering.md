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

## Checking a table against its own digest (kept)

A read of one table now hashes its header again, unless an entry has changed it since the last digest. If the two differ, the caller is sent to another node.
So a quiet table no longer waits for its turn among thousands. That costs a hash of the header, with its format's options, for each read.
`TestAFlippedBitInAQuietTableShowsBeforeAnyComparison`.

It does not cover a table that has changed in the last seconds, or what is no table's.

## Sealing a busy table between entries (kept)

Each entry ends by summing the version, revision, last position, flags and spec of the tables that it changed. The next entry or read checks the sum.
A table that fails is not read on that replica until it restarts, copies a state, or puts the table to sleep. `TestAFlippedBitInABusyTableShowsBeforeAnyComparison`.

The first try gave a false alarm in a test of restores. The seal needs every change to follow `touch`, and a rewind clears a flag before it. The same slip in a command would stop a table's reads on every replica at once.
So a change outside an entry now just removes the seal, and the catalog's invariants include it. With a panic at any broken seal, 1,200 fresh seeds of each of nine kinds passed.

It costs ten multiplications for each table in an entry, 32 bytes for each table that is awake, and a hash of the spec for each read. The whole header is not sealed, since that would marshal it twice for each commit.
So a busy table's totals and cutoff, leases, and damage that is done while an entry applies, still show only at the next comparison.

## Why no check on the server can close it

Take any such check, and the last step of it that reads the answer. The answer then still lies in that machine's memory, until it is written to the socket. A bit that flips there gives a client
what a sound replica would send from another history, and nothing that the server does later reads it. A sum that travels with the answer only moves that step to where the sum is taken.
A proof from state that a majority has signed, or a second member's answer, would do, but every client would have to check it, plain HTTP ones too.
