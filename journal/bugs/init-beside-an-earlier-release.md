# Init made an earlier release's lost shard anew, and never ended among two releases

**Found** by a model, trying [a fix of init](init-stuck-after-a-founder-lost-its-disk.md) on real nodes of the last release.

**Cause.** That fix took an empty last member for proof that no shard had run, which holds only if the founders met first. And a new founder took an old one, which keeps no such record, for a cluster that was already made.

**Fix.** With more members than replicas, an empty member before a founded one again ends the init of a cluster that an earlier release made. And founders of two releases are refused before anything changes.

**Test.** `TestInitMakesNoLostShardOfAnEarlierReleaseAnew` and `TestInitRefusesFoundersOfTwoReleasesThatWouldHaveToMeet`.
