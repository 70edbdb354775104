# One decision for a recovery

**Problem.** Each shard of a restore or a takeover chose its own head, settings and tags, from whatever it happened to read. A model that tested the real programs found a dozen ways in which that lost saved commits, or gave a state that never was, with exit status 0.
The simulator had passed all but about one seed in 20,000, since an operator's step turns several of its checks off.

**Decision.** A *survey* loads every shard's last state before any shard acts, and keeps a summary of each. All refusals, and all that must be equal in every shard, come from those summaries. A shard then takes just the head that was surveyed, or the try starts again.
A later try of a restore surveys the shards that an earlier one took too, and so comes to the same decision.

| Option | Result |
| --- | --- |
| Put the heads that `init` checked into the genesis | Not built. A link that lands late would make the restore impossible, and takeovers would gain nothing. |
| Log every shard's pieces, compare, and then swap all | Not built. It saves a load, but the tags that a shard needs depend on the others', and must be taken before it goes back. |
| Keep the surveyed states in memory | Up to 250 MB for each shard. |
| **Load twice** | Chosen. A takeover did already. A restore now reads the chain three times, counting `init`'s check, and not twice. |

## What the store records

| Unfinished | Its record | Why there |
| --- | --- | --- |
| A move | An empty object in the new store, named by the revision of the settings | Before any shard arrives, that store has only claims, and a claim says nothing of why it was made. A revision outdates itself, wherever the object is copied. |
| A restore that goes back | A count in each shard's state, from level 4 | It reaches the store exactly when that shard's going back does. A separate object would have refused the next restore even if no shard had arrived. |

The next recovery refuses, and says how to go on. Finishing a restore unasked was rejected: the operator may have stopped it because it was the wrong one. Reading the old store unasked was rejected because the keys at hand may not be meant for it.

"No shard serves until all have arrived" was not built. A shard that has arrived has its part of the decided state, so it answers rightly, and one that is down would stop all the others.

## What was wrong at first

- Tagging every shard's head was not enough to undo a restore. Backups of epochs use up tags in order, so one shard's spare tag from a cold start shifted its parts. All shards are now brought to one count.
- Asking for consent to any damaged object above the head broke the rule that a stray stops nothing. It must directly follow a listed claim or link.

`TestARecoveryThatMeetsAFaultAtAnyRequestLosesNothing` fails, spoils, denies or cuts off the requests of ten procedures. It then repeats, restarts, restores or undoes, as the refusals advise. It tries a sample, or all with `-fault-every 1`. Before this change, 14 of its first 18 parts failed.

It has since gained a salvage, listings that lack their last object or have a wrong size, and a client's oracle. That keeps only what was acknowledged, and reads each row from the store, before and after the manual's last steps. It reads a clone's backup too.
At dc786b82, 56 of its 90 parts fail: most by the settings, and some by rows and a revocation.
