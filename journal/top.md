# The busiest tables

**Withdrawn.** This came with work that CI refused, and the next round of work added no features. So it was taken out before any release. Its code is in the history at f10050db.

## The problem

No command gave a table's rate, its shard, its workers' time or its requests. The one metric of requests was each process's own, so it left out writers: in a minute of appends on MinIO it showed 30% of the bill.

## Where to count

| Option | Why not, or why |
| --- | --- |
| In the catalog | Counts would outlast a failover. But it needs a level, adds to every table's header, and every replica would do the work. |
| Writers and workers report their requests | Exact, but only for Tamp's own clients, and only once they are upgraded. A pack's request has no one table. |
| At the doors | A commit names only its table's id, and one table's commits come through every door. The first 20 of each door do not make the first 20 of all. |
| **In each leader's memory** | A table has one leader, so the members' lists join exactly. A new leader starts from nothing, and the answer says so. |

Only the last was built. The leader already sees each run that is added, each grant and each attempt's end. The loop only copies the current period's counts. Summing and ranking happen off the loop, which then looks up the depth of the listed tables alone.

An attempt's time is counted at each renewal. Counted at its end, a job of ten minutes would show as no slot for nine of them, and as ten slots for one.

## Bounds

Counts are kept in periods of 15 s, with room for 8,192 tables in each. That is at most about 6 MB for a shard that a node leads.

When a period is full, the leader keeps only the tables that are over ten times the mean in one of five measures. Fewer than a tenth can be so in each, so half of the room comes free in one pass, with no heap to keep up on each commit. What the others did stays in the total.
Refusing new tables instead would miss a large table that writes just after a flush of many small ones. The textbook sketches rank by one measure, and this must rank by four.

A limit on the tables in one scrape does not bound Prometheus's series: among a million equal tables, each scrape would name new ones. So a table also needs 1% of its node's load.

## How close the estimate is

A Python writer flushed 120 Parquet tables of uneven load once a second, in files of 5 kB, to three coordinators and two workers. The delete delay was 5 s. A proxy in front of `tamp store` counted every request over the same minute. Each case ran once.

| A second | Counted | `tamp top` | Counted, with packs | `tamp top`, with packs |
| --- | --- | --- | --- | --- |
| PUTs of data | 63.1 | 63.8 | 8.8 | 8.8 |
| GETs of data | 64.6 | 65.2 | 33.5 | 64.1 |
| HEADs | 57.2 | 0 | 3.0 | 0 |
| Coordinators' PUTs and listings | 3.2 | 3.1 | 6.1 | 5.9 |
| Coordinators' GETs of the chain | 1.6 | 0 | 2.6 | 0 |
| Dollars a month | 988 | 935 | 235 | 258 |

- Python confirms each upload with a HEAD, and Go does not. A commit does not say which client made it.
- Workers that get several jobs of one pack read it once. The leader cannot know which reads were shared, so it counts one for each file.
- With packs, the coordinators' own requests were a third of this small bill. That is why they have a line of their own.

For larger files, `tamp put` added four sstables to a table, which one job merged. With files of 4 MB, the proxy and the estimate both had 5 writes and 9 reads of data. With files of 45 MB, which go in parts, both had 26 and 16.

## With 100,000 tables

Three coordinators with 24 shards shared 11 cores of a busy machine, and every table had a commit every 15 s, of metadata only. `tamp top` took 115 to 446 ms with a median of 133, about as long as `tamp status`. With `--limit 1000` it took 150 to 301 ms, and a scrape of the metrics took 31 to 65.
One table had 51 times the others' commits. It came first in the list. No table had 1% of a node's load, and neither of the two nodes that were scraped had a series for one.

## What the commit path pays

Commits 308f3643 and 03fcbc31 ran four times each, in turn, on a machine that ran nothing else.

| | Before | After |
| --- | --- | --- |
| `tamp-lab bench cycle --writers 6000 --duration 5s --seed 7` on 16 cores, jobs a second | 21,500 to 28,700; median 26,900 | 26,200 to 27,900; median 27,000 |
| Its commit p99, ms | 39 to 60 | 39 to 45 |
| `BenchmarkLead`, the leader's loop alone, µs for a job and its ten ingests | 47 to 65; median 55 | 50 to 69; median 58 |

The whole cycle shows no change. The loop alone may be up to 6% slower, which is within the spread of these runs. In a profile of the cycle, counting took 0.4% of the coordinators' CPU.
