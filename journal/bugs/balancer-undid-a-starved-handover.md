# The balancer undid a starved leader's handover

**Found by** a model that paused one real process for 250 ms, three times in a row, every 7 s.

**How it showed.** There were 21 new terms in a minute, 11 of them the balancer's moves. No start was late, and nothing was lost.

**Cause.** The member's replicas handed over in each burst. The balancer needs a pause of 500 ms, or a shortage of several seconds, to set a member aside, so it gave the shards back.

**Fix.** The balancer measures its ticks as a replica does. A member that is starved by that measure is given no shard for 15 s.

**Cost.** Leaders stay uneven for that long after such a burst. Bursts that are further apart still move the lead there and back.

**Test.** `TestAMemberThatIsStarvedInBurstsIsGivenNoShard`.
