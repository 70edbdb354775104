# Waiting for a distant store

**Decision (stands).** A worker takes three jobs for each core, and large ones take turns at computing. A late request is sent again, within a budget. Scans open their next cells ahead, and small files upload together.
All figures are from [the lab's model](a-distant-store.md), and none from a cloud.

## Idle cores

A job downloads, merges and uploads, and only the merge needs the core. The roofline is a core that is always busy.
`merge --shape wide --store distant --backlog 24`, with the worker held to one core, in three alternating runs:

| | Core busy, % | Seconds a job | Peak MiB |
| --- | --- | --- | --- |
| 9b995ff, with its one slot | 56 / 54 / 54 | 1.99 / 2.02 / 1.95 | 453 to 455 |
| 9b995ff with three slots | 96 / 94 / 90 | 1.19 / 1.13 / 1.15 | 755 to 870 |
| Two slots, and turns | 92 / 96 / 94 | 1.17 / 1.18 / 1.17 | 578 to 626 |
| **Three slots, and turns** | 97 / 97 / 97 | 1.05 / 1.21 / 1.10 | 628 to 658 |

So the slots are nearly all of the gain. Turns keep jobs from ending together, and save a fifth of the memory. A job waits only 3 s for its turn, since one that is stuck on a throttled table must not hold up the others.
Parquet's peak about doubled, to between 500 and 1,090 MiB, since waiting jobs keep their inputs in memory while the budget has room.

Not built: sending an output's parts while it is written. It would shorten a lone job, and cannot raise a busy core's rate. Not measured: a fleet under light load, where a job may now go to a busy worker while another is idle.

## Late answers

A small job makes eleven requests, so a tenth of them met the store's tail.
`burst --store distant --rate 150 --jobs 2000 --tables 200 --slots 96 --worker-processes 8 --listings 100`, alternately on four busy cores. The lab of 9b995ff has no distant store, so the control is today's code with no copies.

| | A job's p50, ms | Its p99 | Workers' requests |
| --- | --- | --- | --- |
| No copies | 88 / 88 / 89 | 1,036 / 1,229 / 1,065 | 22,000 |
| **Copies** | 90 / 87 / 88 | 174 / 168 / 168 | 0.9 to 1.1% more |

- The model's delays are independent, which is the best case for this.
- Reads alone would leave about 1% of jobs behind a slow write. So a merge's small outputs are copied too. No other write is: the losing copy may land later, over something newer. Should one land after its file was deleted, it is an orphan like that of any retry.
- A store that answers within 5 ms gets no copies, and nor does a throttled folder. There, lateness means a queue.

## Throttling

One pacer served a whole process, so one throttled table slowed all. Each folder now has its own. In one run, 100 merges beside a throttled table took 0.8 s, and 1.0 s alone.
Deletes are paced by the key and cut harder than writes, since nobody waits for them.

## Commands

Seconds in three runs each, on four busy cores. The runs of each release overlapped each other, and did not alternate.

| | 9b995ff | Now | What changed |
| --- | --- | --- | --- |
| `put` of 500 tiny Parquet files | 20.6 to 21.9 | 1.0 to 1.1 | 64 uploads at once, for one |
| `put` into 2,000 cells | 5.6 to 5.9 | 2.4 to 3.3 | 64, for 16 |
| `scan` of 2,000 tiny cells | 13.6 to 16.1 | 2.1 to 2.3 | Copies alone gave 6.9, and opening ahead the rest |
| `scan` of 100 cells of 1 MB | 5.5 to 5.9 | 0.3 to 0.5 | Opening ahead |
| The same with `--key` | 7.3 to 8.7 | 0.4 to 0.5 | Opening ahead |
| `table restore` of 2,000 files | 12.1 to 13.6 | 5.3 to 6.3 | 64 at once, for 16 |
| `verify --contents` of 2,000 files | 3.3 to 4.2 | 2.5 | Copies |
| `put` of 300 MB of rows | 2.5 to 3.0 | 2.2 to 2.5 | |
| `scan` of those | 3.7 to 4.5 | 1.4 to 1.5 | Eight pieces of 4 MiB at once. In four alternating runs, one connection took 3.7 to 3.8. Its CPU would allow 0.7, but each file still starts with one piece. |
| `put` of ten Parquet files of 6.7 MB | 1.6 to 1.9 | 2.7 to 3.1 | **Slower,** since it now [converts them](one-schema.md). This was one at a time, before [four at once](what-parquet-still-costs.md#puts). |
| `scan` of those | 8.1 to 8.8 | 8.6 to 9.0 | It is bound by one core |
