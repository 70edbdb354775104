# No leader lasted over long round trips

**Found by** a model, in a load on real processes whose proxies gave every link a round trip of 380 ms. Some commits waited out the whole 11 s fault. 5179be2 does the same.

**How it showed.** In the replica's test world, with round trips of 300 ms or more, a group that had lost its leader never committed again. It went through about 48 terms in 35 s.

**Cause.** Raft's `CheckQuorum` wants replies from a majority within a leader's first 300 ms, and none could arrive by then. So each new leader stepped down.
A second cause made failovers slow from about 50 ms: followers campaign 50 ms apart, so both stood, and their random waits were too alike to part them.

**Fix.** A new leader waits for its first replies as long as its votes took, up to a second, and 150 ms more. Until then it tells Raft that its followers are there, by replies that confirm no read and no entry.
Of two candidates in one term, the one with the worse log, or else the higher seat, lets the other try again first. Only timing changes, and no message.

From a leader's crash until both others have applied a new entry, in 60 simulated runs of three members:

| Round trip | Worst, with the first fix alone | Worst, with both |
| --- | --- | --- |
| 20 ms | 0.9 s | 0.9 s |
| 50 ms | 2.4 s | 1.3 s |
| 100 ms | 2.9 s | 1.7 s |
| 200 ms | 8.4 s | 2.4 s |
| 380 ms | 11.8 s | 4.2 s |

On real processes, the load that found it then had slowest results of 1.6, 4.4 and 1.1 s in three such faults, of which the second had elections.

**Cost.** A leader that is cut off just after slow votes resigns up to 0.75 s later. If the better candidate dies just after a split vote, the other tries again about 0.4 s later.

**Tests.** `TestALeaderIsElectedAndKeptOverRoundTripsLongerThanALease`, `TestVotesDoNotSplitTimeAfterTimeOverLongRoundTrips`, and the guard `TestANewLeaderThatHearsNoReplyOverLongRoundTripsResignsAndAnswersNoRead`.

**Later.** At 380 ms a failover could still pass 3 s, since one split vote adds two round trips. Messages now carry ticks, so each replica knows its round trip, and spaces its campaign, waits for votes and spares leases by that.
Forty simulated failovers then take under 3 s at 380 ms, and under 3.5 s at 500 ms, where the messages alone need 2.8 s.

The estimate first rose by a tick for each sample. In chaos a sudden 500 ms, and then a crash, stalled a shard for 6.8 s. With the estimate doubling, the worst of 100 such simulated runs fell from 5.9 s to 3.8 s.
A sudden rise of that size still causes one election, since at first it is silence.
