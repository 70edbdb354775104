# The digest left out much of the state

**Found by** a model that read the code. A test that flips one bit of each byte of a snapshot then found thousands of damaged states with a sound digest.

**Cause.** It was a list of chosen fields. Settings, specs, deadlines, jobs, blocks, summaries, files kept for backups and imported paths were not on it.

**Fix**, from level 2. Headers, leases and jobs are hashed in their saved form at each checkpoint, so a new field is covered by itself. The large collections keep sums. Level 1 keeps its digest, which an older replica compares.

**What remains.** A sum is of records as they were added, so it misses a bit that flips later, and a replica answers until the next comparison. [Both are taken up separately](a-flipped-bit-in-a-run-was-served.md).

**Cost.** Every 5 s, a pass over a shard's leases and jobs, and a header for each changed table. A numbered commit hashes its producer's summaries twice.

**Tests.** `TestTheDigestCoversEveryByteOfASnapshot`, `TestTheDigestShowsADifferenceInALeasesDeadline`, `TestTheRiseToLevel2WidensTheDigestOfIdleTables`. `TestKnownBugADamagedReplicaAnswersUntilItIsCompared` shows what remains.
