# A test of shares counted jobs, where Tamp shares time

Found by a model that ran the tests on an overloaded machine.

**How it showed.** `TestAnyNodeGivesAnyShardsJobsAndShardsShareWorkers` failed at a load of 600: one of nine shards got 2 jobs, where 6 were due and 3 would do. Starts took up to 3.5 s.

**Cause**, by reading. Shards share a slot by the time that their jobs take. A job that the machine holds up rightly costs its shard several turns.

**Fix.** A shard with too few jobs passes only if they took as long as three usual ones. Where jobs take equal times, the bounds are what they were.
