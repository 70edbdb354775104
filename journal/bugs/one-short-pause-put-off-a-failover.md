# One short pause put off the next failover by a second

**Found by** a model, in `tamp-lab bench peak --fault zone`, and traced by another.

**How it showed.** Beside a lost zone, a commit took 1.3 to 1.7 s in some runs and under 0.5 s in others. It repeats at 500 jobs/s: freeze all three coordinators for 150 ms, and one of them for good 2 s later.
The slowest commit then took 1.4 s, against 0.34 s without the first pause.

**Cause.** Two rules that keep a starved cluster from thrashing were all or nothing.

- Two members that had each been 100 ms late once in 5 s bore each other's silence for a whole second more. At full load, or on shared hosts, that is common.
- A client that had once seen 400 ms of silence waited 1.5 s for its node, even after the other members had replaced that node.

[The first guess](../failure-at-peak.md#what-is-left) blamed only the client.

**Fix.** A member's extra patience is now the time that it has lately lost itself, which fades over 5 s and is still at most a second. So a starved cluster has the same slack as before, and one short pause buys little.
A client that would wait 1.5 s pings the other nodes from 650 ms on. Their answers already say which shards they lead. Once one leads a shard that the silent node led, the client leaves.

In three runs that alternated with be3313b1, that case's slowest commit fell from 1.33 to 1.39 s to 0.41 to 0.46 s. [Performance](../../docs/performance.md#failure-at-peak) has the rest. The two changes were not timed apart, and `peak --fault zone` was not run again.

**Cost.** A starved cluster reaches its full slack only after a second of pauses. Clients of a starved node ping others from 650 ms of silence, where they began at 1,250.

**Tests.** `TestOneShortPauseOfAllHardlyPutsOffTheNextFailover` and `TestAResultLeavesANodeThatWasLateOnceItsShardsHaveMoved`. `TestMembersThatAreAllStarvedDoNotDeposeEachOther` is unchanged.
