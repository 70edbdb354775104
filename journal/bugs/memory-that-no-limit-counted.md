# Memory that no limit counted

**Found by** a model, on real processes with 2 GiB.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Writers repeated their commits while a leader awaited the store, until it died | A door forgot a command once its session closed, and the leader kept every copy | The door remembers it. A repeat waits for that copy, and past 64 MiB other large commands wait in their sessions. | `TestARepeatedResultWaitsForTheCopyThatTheLeaderHas`, `TestASlowLeaderIsGivenBoundedBytesThatNobodyWaitsFor` |
| One connection read none of its short answers | gRPC queues a call's first message at once, and the handler ends | Bytes that are queued count against their connection | `TestAConnectionThatReadsNoAnswersIsClosed` |
| One run of 10,000 files woke 1,500 followers | A part counted only once it was made | A listing waits for room before it encodes a large run | `TestListingsOfLargeRunsTakeTurns` |

The same model found four limits that fell on the wrong party.

| How it showed | Fix | Test |
| --- | --- | --- |
| One host's stuck listings got another's steady one ended | The client that holds the most loses its own | `TestTheClientWhoseAnswersHoldTheMostLosesThem` |
| All listings that one member relayed counted as one client's | A relay names its client | `TestARelayWaitsForAReplicaThatShowsLifeAndNamesItsClient` |
| A relay gave up on a listing of the past beside a slow store | The replica sends its headers once the store has answered it. Sending them before that kept the relay at a replica whose store hung. | The same |
| The balancer gave shards back to a member whose reads hung | Such a read counts as a stall | `TestALeaderWhoseReadsHangSaysSoAndHandsOver` |

**Options.** A bound in each leader would multiply by the shards, and could only drop results. Refusing a listing that has no room would fail sound followers. At first a listing kept its room while it met large runs, and a model showed that 24 steady readers then held up another for 30 s. It now lapses after 1 s: `TestSteadyReadersOfLargeRunsKeepNobodyWaiting`.

**Cost.** A lock for each answer over gRPC. One client encodes at most some tens of very large runs at once.
