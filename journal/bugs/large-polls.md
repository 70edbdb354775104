# Large polls made a healthy member look down, and could fill memory

**Found** by a model that tested limits on real processes: after 4,096 polls with long names and 32 long formats, the others could not read a node's status.
Reading the code for that fix showed that waiting polls were bounded only in number and by session, and that a session never forgot a set of formats.

**Cause.** The limits counted workers and polls, not their bytes.

**Fix.** A node lists 2 MiB of workers, leaving out the largest. Waiting polls share 512 MiB by owner. A session has 256 sets of formats at once, and forgets those with no poll.

**Cost.** A map update for each poll.

**Tests.** `TestLargeWorkersDoNotSwellANodesStatus`, `TestTheOwnerWhosePollsFillMemoryIsTheOneRefused`, `TestASessionKeepsFewKindsOfSlots`.
