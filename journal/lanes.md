# Lanes: many ranges of keys for one table

## The problem

S3 gives a range of keys 3,500 writes a second, and splits a range that stays busy. A table's names ended in a counter, so they only rose,
and all new keys fell in the upper half of any split. A job of ten small files makes 11 PUTs and 10 deletes, so one range allows 167 jobs/s.

## Options

| Option | Verdict |
| --- | --- |
| A hash before the table's folder | Not built. A table could no longer be listed, or named in a bucket policy, by one prefix. |
| A subfolder for each lane | Not built. Released clients take everything up to the last slash for the table's folder, so each would stay in one lane. |
| Any letter before the counter, stored with the name | Not built. A sweep would take anybody's `v2-notes` for Tamp's own. |
| **A letter that follows from the counter** | Chosen. The catalog stores one byte that says whether a name has it, so released clients' names stay valid. |

One more idea was to count "no letter" as a 27th lane. A salvage copies a name to a new counter, and the stored mark could then disagree with the path,
so that a sweep would see a live file as an orphan. `FuzzACommitAndASweepAgreeOnAName` holds commits and sweeps to one reading.

## Figures

`burst --store distant --store-limits ranges --tables 1`, with real files of kilobytes, real merges in the lab's process, and the model of S3. Three runs each.

| A range splits after | Names | Jobs | Jobs/s until the last commit | Until the garbage is gone | Ranges |
| --- | --- | --- | --- | --- | --- |
| 5 s | Plain | 10,000 | 287 to 307 | 189 to 213 | 4 to 5 |
| 5 s | Lanes | 70,000 | 590 to 645; best 10 s, 839 to 1,065 | Stopped first, and so not verified | 4 to 6 |
| 0.2 s | Lanes, with the later pacing of deletes | 25,000 | 913 to 1,029 | 546 to 651 | 8 to 11 |

The first two rows alternated, and differ by lanes and by length. In their first 30 s, lanes gave 360 to 415 jobs/s against 282 to 308. The last row has no control.

26 lanes allow 4,300 jobs/s, and 1,000 need six evenly loaded ranges. That target is missed once deletes count.
The guess that lanes alone would reach it was wrong. Two causes are likely, and neither is shown: a client paces a whole folder by its busiest range,
and the model splits a range only while it keeps refusing, which a paced client seldom lets it do. A later profile found that [the collector is the first limit](the-backfill-against-the-third-release.md#kilobyte-files-in-one-table).
