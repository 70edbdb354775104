# Telling a dead node from a slow link or a paused client

**Decision, which stands.** A client counts silence in ticks that it has itself handled, and waits longer only for a node that answers and then falls silent, as one behind a slow link does.

## The problem

A client must leave a paused node in about 1 s. gRPC's keepalive cannot go below 10 s, so the session pings. But
"nothing heard for 1 s" is also true of two healthy cases:

- **The client was paused.** It wakes, finds the clock far on, and leaves a good node. After a pause of a whole
  machine, all its clients would decline their polls and resend at once.
- **One large message is in transit.** A 500 KB result on a link of 100 KB/s holds the pings behind it for 5 s.
  The client leaves, resends, and never finishes.

The limit was 1 s, and is [now 750 ms](catching-up.md). Both cases were foreseen, not met. Each has a test. The options below were weighed on paper, and only the chosen ones built.

## The paused client

Silence is counted in 50 ms ticks that the client handled, not read from a clock. A ticker drops the ticks of a
process that is stopped or starved, so there is no pause to detect and no threshold for one. Resends are counted the
same way, and only while the node is talking. Renewals do use the clock: after a pause they should go at once.
That was wrong for a starved process, whose timers go first, until [each tick yielded](copies-for-a-slow-leader.md#why-streams-fell-silent).

## The slow link

| Option | Why not, or why |
| --- | --- |
| Count bytes on the socket | Exact for downloads. But a user's dialer replaces ours, and the kernel takes megabytes of an upload at once. |
| Allow time for the bytes sent | The size of an answer is not known. And a busy client, whose frames are large, would be the slowest to leave a dead node. |
| Double the limit at every silence | After a long partition it would take a minute to leave the next dead node. |
| **Double it only when a node answered and then fell silent within 2 s** | That is what a large message looks like on each new stream, and what a dead or cut-off node does not. It is back at its first value after 10 s without a gap. |

The price: a large message is sent about log2(its seconds) + 2 times, and a client that meets a fault just after
connecting allows 2 s for the next one.

A stream carries calls only after its first ping is answered. That costs a round trip at each move. Without it,
each try would queue another copy of a large call behind the last on the same connection, and every dead node
passed would leave polls to decline.

## Plain calls and listings

They have no pings. My first design tied them to the session's stream, and so ended a healthy listing whenever
some other shard lacked a leader, and made a reader keep a session. A fixed deadline would end a slow call on a
good node. Instead, a call that lasts over 250 ms has `Status` asked beside it: silence or "not ready" moves the call,
and anything else lets it run. A quick call pays for one timer.

## Testing

The tests run real gRPC over pipes in a `testing/synctest` bubble. Minutes of outage take milliseconds, and bounds
such as "between 750 and 1,100 ms" hold on a busy machine. A bubble cannot pause one side, so that test stops a
real process.
