# From three replicas to five

**Decision, which stands.** A shard gains two seats in three steps, which the placement announces and every message repeats. [Replication](../internal/core/replica/README.md#growing) has the rules.

## The problem

In a model's trial of a company's first year, the only way to five replicas was a restore into a new cluster.

## Options

| Option | Against |
| --- | --- |
| Raft's own changes, in the log | A member with an empty or old disk must know whom its census needs before it has a log. |
| Stop the old group at an index, and start a new one from that state | It pauses the shard. Each old member must also remember for ever that it stopped, and that is what a rollback forgets. |
| One seat at a time | A group of four would need its own census and barrier, and the same waits twice. |
| **Learners, then a joint quorum, with the step outside the log** | Every step needs all five replicas. |

The last is no great loss, since a seat's move already waits for a whole shard. A dead member is replaced as usual in any step.

Raft's safety needs the quorums of any two members to overlap, and each committed entry to be in every later quorum. One rule gives both: a step is announced only once all five have an entry that was proposed in the one before.

## Checks

In the replicas' simulated world, 2,500 seeds of every fault made 1,505 growths and lost nothing. Nor did 2,500 more, where two of the first three keep being parted from the rest. Two flaws are planted there:

| Flaw | What broke |
| --- | --- |
| Steps that wait for nobody | A read missed an applied entry, in 1 seed of 62 |
| Messages that do not carry the step | The same, in 4 of 4: a member that was rolled back recovered from the first three alone |

## What is left

- One replica cannot become three, nor five three. A lone replica's disk, log and moves have rules of their own.
- Growing cannot be cancelled. While a new member is dead, its shards go on with three replicas until it is replaced.
- In the joint step, which usually lasts a moment, a member that reboots waits for all four others.
