# A decline was forgotten with its leader, and a job waited a whole lease

**Found by** a model that read the journal. A test of the shard's step machine then showed it.

**How it showed.** A client moved and declined its poll. The leader changed, the old door's claim reached the new one, and a job was granted to a poll that nobody waited for. If that door then died, the job started a lease late.

**Cause.** Only the leader remembered declines, and only for its term.

**Fix.** A decline is in the log already, so every replica now notes it as it applies it, and keeps it across terms. The catalog is unchanged, so this needs no level.

**Cost.** Followers hold 30 to 60 s of declined polls too. A replica that has just copied a snapshot lacks those from before it.

**Test.** `TestAClaimThatItsDeclineOvertookGetsNoJobFromTheNextLeader`.
