# A follower copies a writer's files in another store

**Open.** A model found it on MinIO, while testing [the copies of writers' files](a-writers-own-client-could-destroy-its-file.md). The sixth release does not have it.

**How it shows.** One follower's address for the store came to lead to a mirror of the bucket. A client of the sixth release committed through that member, and heard that it had committed. The table then listed copies that only the mirror had, and scans failed. The originals stayed, and `tamp table rebuild` mended the table. With a stale copy in place of the mirror, that member ended each lease, and nothing committed.

**Cause.** The node that receives the commit makes the copy, through its own address for the store. Only a leader saves anything by which the others could see that its store is the wrong one.

**What to try.** Have the shard's leader make or confirm the copies. The copies were kept meanwhile, since the loss that they prevent cannot be mended. No test shows this bug yet.
