# A stuck or starved leader made jobs late

**Found by** a model that read the code, and by runs with busy loops beside one member. Both were then shown on simulated clocks.

**How it showed.** A leader whose loop hung was replaced after up to 1.9 s. One that had a turn only every 280 ms kept its term, and its jobs started after more than a second, until the balancer acted.

**Cause.** A node repeats a silent leader's heartbeats for 1.4 s, since [deposing busy leaders makes stalls far longer](../copies-for-a-slow-leader.md). Nothing quick told one slow member from a slow cluster.

**Fix.** Starvation shows in many turns, so a leader that has needed no repeat for 10 s gets only 400 ms of them. And every replica measures how late its ticks come, and tells its peers if they are on time.
A leader that is late by 100 ms on average, which takes two long waits in a row, hands over to such a peer. Where all are late nothing changes, and a member that was starved takes no lead in this way for 30 s.

**A first try** used Raft's own handover, and still failed 2 of 300 seeds: that waits for the last entry's acknowledgement, which is another turn or more. The leader now tells its successor to campaign straight after that entry.
One more seed then failed at the starved member's door, where holding a claim for a beat of 10 ms cost a whole turn. A door whose ticks are late now holds nothing back. With that, 1,500 seeds passed.

**Limits.** A leader that sticks within 10 s of a long turn still gets 1.4 s. From outside it looks the same as a busy one. Members of an earlier release are never chosen.
The first is still open, as `TestALeaderThatSticksSoonAfterALongTurnIsReplacedWithinASecond` shows. Any wait that is short enough for it deposes the busy leader too.

**Cost.** A prompt leader's first turn of over about 750 ms now loses it the lead.

**Tests.** `TestALeaderWhoseLoopIsStuckIsReplacedWithinASecond` and `TestJobsStartWithinASecondBesideOneStarvedMember`. `TestALeaderThatHasLatelyBeenBusyOutlastsALongTurn` and `TestAStarvedLeaderHandsOverOnlyToAPunctualMember` guard against needless elections.
`TestOnlyAStarvedDoorSendsWithoutWaitingForItsBeat` covers the door.
