# Comparing replicas

**Decision (stands).** Each replica keeps a digest of its state, and takes a checkpoint before the first entry of every 5 s of shard time. Leaders compare the checkpoints in
their members' statuses every 10 s, and log who differs. While anybody does, the shard deletes nothing.

| Digest | Result |
| --- | --- |
| A running hash of the entries or their verdicts | Cheap, but blind to the likeliest cause: a field that a snapshot loses. It would have to be stored, and so would be copied along with the fault. |
| A hash of a whole snapshot | Sees everything, but reads the whole state each time. The simulator does this. |
| Sums of a hash of each run, garbage record, producer, lease and verdict | Chosen. A load works them out from scratch, so every test that reloads a catalog also checks that they were kept up. |

It does not see a bit that flips in a stored run until that run is removed, or saved and loaded. It leaves out leases' deadlines, jobs' histories, and the contents of
kept and held records.

The result is logged, so it holds whichever replica leads. Nothing stops the odd replica by itself: with two of three up, nobody knows which is wrong, and
a bug in the digest would then stop a sound cluster.
