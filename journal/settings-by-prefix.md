# Settings by prefix

**Withdrawn.** This came with work that CI refused, and the next round of work added no features. So it was taken out before any release. Its code is in the history at f10050db.

A team with a table for each tenant had to script `alter` and `retain` over thousands of names. A new table took two calls to get its retention, and a crash between them left a table that kept its rows for ever.

## Changing many tables

| Option | Verdict |
| --- | --- |
| A command in the log that alters every table of a shard | Not built. It is still not atomic across shards, needs a level and a budget for its apply, and would repeat the checks that the door makes for one table. |
| The command line lists the tables, and makes the ordinary call for each, 256 at once | Chosen. Each table meets the same rules as if it had been named, and the calls share log entries. |

For one table, `retain` needs consent only if it removes rows at once. With a prefix it always does, since a prefix that is too short gives a retention to tables whose rows expire only later.

With 100,000 tables of two files each, on three coordinators with no store, on 11 cores of a heavily loaded machine, one run each:

| | Wall time | Coordinators' CPU |
| --- | --- | --- |
| `alter --prefix` | 19 and 21 s | 37 and 43 s |
| `retain --prefix`, only showing its plan | 10 s | 11 s |
| `retain --prefix --yes`, with nothing to remove | 23 s | 76 s |
| The same, removing a file from each of 83,000 tables | 34 s | 81 s |

The profile was flat. Two tries at making it cheaper were dropped:

- 2,048 calls at once made it slower: 33 s for `alter`, and 43 s for `retain`. The command's own CPU tripled.
- The retention chore unpacks every idle table that has a retention, every 1.5 s here, which was a quarter of the coordinators' CPU just after a run. Resting 4 ms for each table took three restarted, idle coordinators only from 0.54 cores to 0.45 and 0.48, and would have delayed every cutoff.

## Where a template is kept, and applied

| Option | Verdict |
| --- | --- |
| A record of its own, copied to each shard | Not built. The settings already reach every shard, backup, recovery and clone. |
| In the settings, applied by the door | Not built. The door cannot tell whether the table exists, so a repeated creation would be refused once the template had changed. A retention would need a second command. |
| In the settings, applied by the catalog as it creates the table | Chosen. The door only adds the time, since the apply has no clock. |

The price is that a credential which is limited to some tables cannot set a template even for those, and that there are at most 64, since each status carries the settings.

- **A repeated creation** used to compare the whole policy, with the defaults filled in. A program that makes sure of its table at each start would then fail after any change of the template, or after `alter --prefix`. From level 5 it compares only what the request sets.
- **A recovery** pauses each table's retention, because a lost change may have lengthened it. The first design missed that a restored template would hand the old period to new tables, so it is paused too.
- **Settings are overlaid with `proto.Merge`, which joins lists.** That would double a clone's templates, which it has both from its genesis and from its record. A map would merge rightly, but is not encoded in a fixed order.
- **A template has no format, merge rule, packs or joining.** Writers and readers depend on the first three, a request cannot say "no packs" apart from saying nothing, and a join cannot be undone.
