# Shared rounds, and one pacing rule

**Decision (stands).** A node's door and shards take turns in one queue, on as few goroutines as keep up. A round's messages and writes leave together. One rule, in `internal/core/pace`,
says when commands are forwarded and cut. [Architecture](../internal/node/README.md#rounds-and-pacing) describes it.
[The cycle on three machines](the-cycle-on-three-machines.md) later took replication out of the queue, and the leader's beat out of a busy node.

## The problem

500 jobs a second kept five to seven cores busy, and nearly all of that was waking threads, packets and syncs. Each shard woke the network and its log by itself, so more shards would have cost more still.
Three waits with feedback between them patched the worst case, and a fourth mechanism moved leaders away from slow members.

## Loops

| Option | |
| --- | --- |
| A fixed few loops, each with its own shards | Light load wakes them all, and a long apply holds up the shards that share its loop |
| One loop that hands heavy rounds to helpers and waits for them | The slowest shard holds up every heartbeat |
| **One queue, and a loop is woken only when a machine would wait 200 µs** | One thread at light load, all at heavy load, and no shard waits for another |

The flusher is just another machine in that queue. Being queued behind the shards that were woken together is all that makes a batch.

## Pacing

A steady stream should wait for a beat of 10 ms. Callers that wait for their answers should not, and the two can have the same rate. What failed:

- **Send when as many wait as were ever outstanding.** Sending at the peak keeps the peak low, so a steady stream never reached its beat. At a leader it is worse: callers are spread over
  nodes by chance, so half of the rounds fall short and wait out the beat.
- **Send after 2 ms of quiet.** Real streams have such gaps. Commit p50 was 4 ms, and CPU a third above the beat's.
- **Judge a wait by the share of its commands that came late.** Claims and results follow answers even in a steady stream, so most commands come early. The judge now asks only whether any came late.

## What else was removed, and what stays

| Mechanism | |
| --- | --- |
| Relief | Removed. Its signal was the door's pause, which is gone. A slow machine now keeps its shards until there is a balancer. |
| Notices of commits | Held back. They were half of Raft's messages. |
| Heartbeats for a follower's read | Removed in a group of three: two packets in place of six |
| Repeated heartbeats | They stay, without their timers. A starved node now has 24 shards in one queue, so it needs them more. They [still prevent elections](the-cycle-on-three-machines.md#what-we-kept). |
| The `GOMAXPROCS` governor | It stays, and now goes down to one processor. That starved the network behind a long scan, and could hold a closed loop down, so a busy loop or door takes all processors at once. |
| Raw socket calls | They stay |

## Figures

`tamp-lab bench cycle` on 16 cores of a quiet machine, with real syncs and runs of 3 to 4 s. `a / b` are two runs. Equal settings differ by up to 20%.

| At 500 jobs/s | Cores of the three coordinators | Commit p99, ms |
| --- | --- | --- |
| As shipped | 1.96 / 1.86 | 17 / 12 |
| 3 shards | 1.92 / 1.39 | 18 / 12 |
| Without the governor | 2.30 / 2.15 | 12 / 11 |
| Without raw socket calls | 2.67 / 2.49 | 12 / 12 |

On a busy machine the governor saved more: 1.44 cores against 2.54. Idle, a coordinator takes 4 to 5% of a core with 24 shards, as the last release did with 3.

| Flat out, thousands of jobs/s | 1,200 writers | 6,000 |
| --- | --- | --- |
| 24 shards | 11.0 / 10.1 | 20.5 / 25.0 |
| 3 shards | 12.7 / 12.4 | 18.1 / 19.0 |

So 24 shards cost a sixth with 1,200 writers, whose entries then hold a dozen commands each, and gain a fifth with 6,000, where a leader's one core is the limit.

Nothing else that we tried flat out moved the rate beyond the noise: short beats from 0 to 3 ms at the door or the leader, delivering answers once a millisecond, waking a loop after 10 or 50 µs,
and 4 or 6 processors. Waking one only after 1 ms lost a fifth. The machine is full, and a shard's rounds are about 2.7 ms apart whatever the beat. Applying, with its reports, is 30% of a coordinator's CPU, system calls 14%,
allocation 10% and Go's scheduler 9%.

When a node was killed at 500 jobs/s, the slowest commit took 43 ms. It took 366 before a broken connection started the election.
