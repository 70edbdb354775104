# A bit that flipped in a run was served for ever

**Found by** a model that read the code of [the digest](the-digest-left-out-much-of-the-state.md). A test that flips a bit then showed it.

**Cause.** The digest sums runs as they are added. One that changed later was listed with a wrong path, key or count, and was saved so in snapshots and backups. The sweep for orphans no longer knew its file.

**Fix.** Each page and slab of runs has a sum, which is checked before they are listed, saved, swept or copied. On a difference the node exits with the cause, and its restart loads the runs from its disk. Nothing stored changes.

**Not chosen.** A scrub in the background, which leaves a window, and checks in planning, which reads pages of megabytes again and again.

**Cost.** 8 bytes for each page of up to 2 KiB. A page is hashed when it is made, and each time that it is listed or rewritten.

**Test.** `TestARunWithAFlippedBitIsNeverListedSavedOrCopied`.

## What remains

Damage elsewhere, or a wrong apply, is answered from until replicas are next compared: `TestKnownBugADamagedReplicaAnswersUntilItIsCompared`. No change to the nodes can end that.

1. A client takes each answer from one node.
2. Whatever that node checks, by a sum or with its peers, there is a last check. The answer is still in its memory afterwards, until the checksum of TLS or TCP is made.
3. Take two runs. In one, the table has the value x. In the other it has y, and a fault turns the answer into x after the last check. The client gets the same bytes in both, and must take them in the first.

So checks in the node only narrow the window. Comparing digests with a majority at each read would narrow it enough for that test, but a digest visits every lease and job, and each replica would need one at every index that is read.
To close it, the client would have to compare whole answers of two nodes at one version. That is tolerance of Byzantine faults, which Raft does not give and the clients' protocol does not have. Memory with error correction is the cure.
