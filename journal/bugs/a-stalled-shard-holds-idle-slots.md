# A shard with stalled disks kept idle slots from other shards' jobs

**Found by** a model, in the simulator, once [a slow disk stopped excusing every shard](checks-that-excused-too-much.md).

**How it showed.** Two of five members' disks stalled, which took the majority of two shards. A job of the third started late, while the only idle slot waited for a stalled shard.

**Cause.** A leader that cannot sync still reports, and offers its jobs. A door took a claim back only from a leader that was silent.

**Fix.** A leader reports that it has stalled once an entry has waited 450 ms. A door then gives it slots, and leaves them there, only while no other shard has a job for them. A grant that comes after all is handed back.
Withdrawing the offers was rejected, since it would idle workers where every disk is slow. So was judging by a claim's age at the door: a slot would then lose 450 ms at each stalled shard in turn.

**Cost.** A stalled shard loses its share of slots to the others, and may log a grant and a release for nothing. A leader of an earlier release never says that it has stalled.

**Tests.** `TestAStalledShardKeepsNoSlotFromAnothersJob` and `TestJobsStartWithinASecondBesideAShardWhoseDiskHasStalled`.
