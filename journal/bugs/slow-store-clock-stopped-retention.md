# A store's slow clock still stopped a lone member's retention

**Found** by a model, testing real programs.

**How it showed.** With the store 620 s slow the cutoff never moved, while the log said that it went by the slower clock.

**Cause.** The chore made the public call, which refuses a cutoff that is over 10 minutes behind the node's own clock. The earlier fix's test had a fake shard.

**Fix.** The chore logs its steps without that check, which is meant for callers.

**Cost.** None.

**Test.** `TestARealMembersRetentionFollowsAStoreThatIsOverTenMinutesSlow`.
