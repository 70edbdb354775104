# Entries that overlap

**Overturned** by [shared rounds](rounds.md). Small entries now overlap without limit, and a backlog still goes one entry at a time.

**Problem.** A leader cut an entry only when the last had committed. Of the 3.3 ms from one cut to the next in `commit`, the followers' write was 1.5. The rest was
planning, two network hops and waits for a core. At 500 jobs/s, a result that came just after an ingest's entry waited for all of that entry and then its own.

**Choice.** An entry leaves early once half as much waits as is in flight, unless both would fill an entry or the last sync took 3 ms.
[Two entries in flight, whatever their size](following-the-bottleneck.md), had gained nothing. a0fa9c6 had a stricter rule: two at most, and as much waiting as the first holds.
The runs that chose between the two rules, and the 3 ms, were lost, and we did not repeat them.

**Method.** A throwaway build had a switch for each change, so a row marked "alone" differs from its group in that one change. The rows ran in shuffled order with
one fresh seed a round, on 16 cores of a virtual machine that ran nothing else. Runs of one build differ by about 10%. Times are in milliseconds.

| Three rounds | `commit`, jobs/s | `cycle --rate 500`: commit p50 | Its p99 | Its CPU a job |
| --- | --- | --- | --- | --- |
| PostgreSQL | 26,700 / 30,100 / 28,500 | 1.70 / 1.23 / 1.50 | 3.07 / 2.19 / 2.43 | |
| Before, be25f4f | 88,100 / 101,600 / 97,400 | 1.94 / 1.66 / 1.90 | 3.25 / 2.69 / 3.07 | 8.8 / 8.2 / 8.6 |
| The group: 2e25ae1, 30 commits later | 97,400 / 104,400 / 105,200 | 1.38 / 1.22 / 1.34 | 2.25 / 1.90 / 2.14 | 8.1 / 7.8 / 8.1 |
| Without overlap alone | 87,600 / 96,800 / 88,400 | 1.67 / 1.42 / 1.58 | 3.02 / 2.56 / 2.88 | 8.2 / 8.0 / 8.0 |
| Without held notices alone | 105,900 / 114,700 / 114,600 | 1.40 / 1.18 / 1.32 | 2.21 / 1.89 / 2.13 | 8.9 / 8.3 / 8.7 |
| Without zeroed files alone | | 1.46 / 1.27 / 1.37 | 2.25 / 1.94 / 2.11 | 7.9 / 7.4 / 7.7 |

Overlap is worth 8 to 19% flat out, and a quarter of the p99 at 500 jobs/s. The other two rows are of changes that we then removed.

## What did not earn its code

| Change | Further rounds | |
| --- | --- | --- |
| **Held notices.** News of a commit waits for the leader's next message, which halves the messages | Over twelve pairs of `commit`, the median was 104,800 with it and 110,200 without, and it lost eight | It saved only CPU, 5 to 9% at 500 jobs/s. 8592e3a, removed in 2645e86 |
| **Zeroed files.** Write-ahead files grow by 128 KiB of zeros, so that few syncs save a size | In six more pairs at 500 jobs/s it took 0.07 to 0.13 off the p50, and 0.01 to 0.14 off the p99 | That lasts only until a log reuses its files, and it lay under every sync. b073e46, removed in 2b8155a |
| The loop yields to the log's writer before it applies | A median of 105,600 with it and 108,000 without, in six pairs | Never on main |

The disk had ext4 without a journal. With one, saving a size should cost more, and zeroed files may deserve another look.

**Wrong guess.** Half as many messages looked certain to be faster. Perhaps a follower that hears of a commit with the next entry applies it just when it
should acknowledge that entry; we did not trace it.

## Elsewhere

These are of groups: be25f4f against all that was on main afterwards.

| | Before | After | Of |
| --- | --- | --- | --- |
| `commit --jobs 400000`, jobs/s | 103,500 / 96,300 / 104,800 | 117,000 / 107,600 / 120,100 | 556b75e |
| `commit --sync-delay 4ms`, where nothing overlaps | 46,100 / 46,700 / 44,800 | 44,900 / 46,700 / 45,300 | 2e25ae1 |
| `commit --zipf 1.5` | 68,900 / 85,400 / 87,700 | 77,000 / 89,700 / 96,700 | 2b8155a |
| `commit` on 2 cores | 18,000 / 21,800 / 24,900 | 22,900 / 22,100 / 24,800 | 2b8155a |
| `commit --worker-processes 600` | 18,300 / 19,400 / 23,900 | 17,900 / 19,600 / 25,200 | 2b8155a |
| Its commit p99 | 80 / 72 / 54 | 92 / 72 / 60 | 2b8155a |
| `cycle`, jobs/s | 43,700 / 40,200 / 42,700 | 45,600 / 45,400 / 40,000 | 2e25ae1 |
| `hot-table`: `hot_ms` | 111 / 155 / 101 | 108 / 109 / 82 | 556b75e |
| Its cold commit p99 | 21.8 / 24.8 / 14.2 | 24.1 / 26.0 / 17.7 | 556b75e |

So cold tables may pay 1 to 4 ms beside a hot one. They paid 1 to 15 in three pairs with 2b8155a.

**The ratio moves with the machine.** PostgreSQL did 25,000 to 33,000 jobs/s while we compared single changes, which put `commit` above 3 times. In [the reported rounds](first-release/performance.md#against-postgresql)
it mostly did 37,000, so the goal of 3 is not shown. In one series of 556b75e the host took cores away, and three runs fell to between a quarter and a little over half of their usual rate.
The door changed after the reported rounds, at no cost to `commit`: six pairs had medians of 112,800 for 785a7ce and 113,700 for 033eaa9.

## What limits the tail at 500 jobs/s

The target is half of PostgreSQL's p99, or about 1.2 ms, which is under both systems' medians. A sync takes 0.4 to 0.55 ms here, and a result also makes up to six hops between
sleeping processes, where the peer's workers share a process with their batcher. [A timed window](group-commit.md) only adds to that.
We did not try threads that spin: they would cost idle cores, which another target forbids.
