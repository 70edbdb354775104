# A copy's shard took an old acceptance from shard 0

**Found** by a model, reading [an earlier fix](copy-inherits-an-acceptance.md). In a test of the chores, the copy then deleted its original's live files. On six real members, the shard did not wait as a copy.

**How it showed.** A shard had missed an acceptance or a move of the store, or its folders were copied just before one and shard 0's just after. In the copy, shard 0 passed the settings on. The shard took that for an operator's word that it was no copy.

**Cause.** Each shard compared an acceptance with its own cold start, and this one came later.

**Fix**, from level 2. The record that carries the settings says whether its sender has had a cold start since the acceptance, which then counts for nothing in the receiver either.
Shard 0's leader logs an empty step before it first passes one on, since its cold start is logged only with a command. The watch for copies no longer stops at such an acceptance.

**Cost.** If shard 0 has a cold start before another shard hears of a move, and the new store lacks that shard's stamp, the operator is asked again.

**At level 1** the record cannot carry the field, since a door of the second release would refuse it. There a shard acts on an acceptance only once shard 0's leader does not wait as a copy, and no holder of shard 0 still doubts its folder. That adds seconds to an acceptance, or up to a minute in folders that were just moved.
Holding back the settings was rejected: reading them also passes them on, and a shard that missed a real move would stay on the old store.

**A slip.** The first empty step was one that the rules refuse, so the settings were no longer passed on at all. A run of real processes showed it, and the second test now would.

**Tests.** `TestACopysShardInheritsNoAcceptanceThatItHadMissed` and `TestACopyPassesOnItsSettingsButNotItsOriginalsAcceptance`.
