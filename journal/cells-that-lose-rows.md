# Replacing and listing cells safely

**Decision, which stands.** The catalog refuses a replacement that may move a key of a newest-wins table, and a listing that starts inside a window.

## A roll-up lost a later correction

The manual rolled a day into its last window. A correction to one of its hours then landed in another cell, both values were read, and the next roll-up kept the old one.
The catalog sees cells and key ranges, and no keys.

| Rule | Why not |
| --- | --- |
| Every cell that was read must get a run | A roll-up of only some series passes. |
| And no cell may gain rows | It still passes if it keeps few enough. |
| No new run may overlap the keys of another cell that was read | With the series first in the key, all cells overlap. With the time first, the answer changes with the data. |
| Only one cell at a time | It was built first. It refused `tamp scan \| tamp put --replace` over several cells, and the erasure of one user from a Parquet table, which move nothing. |
| One cell, unless the writer says that its keys stay (chosen) | |

The built-in writers check before they say so. `tamp put` compares a sum of keys with their cells, so it can prove only that the keys are the same.
Python reads each cell's sort columns. It takes no key that its cell lacked, since a roll-up makes up keys for its buckets, and a later sample can have one of those.

## A range that starts inside a window

`min_window` at 10:30 left out the window of 10:00, with no error.

- **Adding that window** suits a reader, but a replacement or a drop would then take cells that nobody named, and `last + 1` would read a window twice.
- **Refusing only where the length is declared** misses most tables, which have no retention.
- **Refusing any start that is no window with rows** breaks a follower of today's window before its first write.

So a length that is not declared is inferred from the windows of the eight days before, and of the range: their greatest common divisor, cut to a day or a part of an hour.
It is a guess. It is too long for a table of five minutes whose few windows are all on the hour, and the listing is then refused needlessly.
The check runs on the listing's frozen image, off the shard's loop, and ends at the first windows that show the start to be on their grid.
A look at other partitions' windows was tried and removed, since an image for one partition may lack them.

## What cannot be had

Take a table of six-hour windows with rows at 0:00, 6:00 and 12:00, and a table of hours that a job fills every six hours. Their catalogs are equal. A listing from 15:00 must have the window of 12:00
in the first, or be refused, and must be answered without it in the second. So every rule either answers the first wrongly or refuses the second. Three patches moved that line, and each traded one fault for the other.

What the catalog can prove is that no window is longer than the shortest gap between two, give or take what the calendar does to days and months. So a start now has one of three verdicts.

| The start | Verdict |
| --- | --- |
| Has rows, is on the grid of a gap, or is at least that gap past the window before | Answered |
| Is inside a UTC month, week, day, hour or even part of one, and every window starts such a unit | Refused |
| Any other | Answered, with a `doubt` that names the window |

- **Refusing every doubted start** would never be wrong, but breaks the manual's follower of today on a table's second day, and any reader of a table that a daily job fills.
- **Refusing three evenly spaced windows** was built, and removed. It refused sparse hours in 2 of 150 seeds of the simulator.
- **Weeks and months** are the only refusals that the fourth release lacked. They are needless for a table of days in which two years' rows all fall on one weekday, or on firsts. That is rarer than a table of weeks, and a refusal is the lesser fault.

The proof assumes that a table's windows have one length, of a year at most. It misses the 25th hour of the day on which clocks go back. A declared length ends all guessing, and no longer needs a retention.

## Rows before guesses

The two tables above have equal windows, but need not have equal catalogs: a Parquet file's record has the bounds of its times. So the look of the windows is now the last evidence, and no longer the only one.

| Evidence, best first | Verdict |
| --- | --- |
| A declared length. Months end on their firsts. | As it says |
| The window before has rows on both sides of the start, in every column of times that it could go by | Refused, whatever its length |
| All its rows are earlier, in every such column | Answered, with a doubt |
| The listed partitions' nearby windows are one unit of the calendar | Refused |
| None | Answered, with a doubt |

That settles a first day, six hours, other zones, hours that are all midnights and days that are a week apart, as `TestRowsTimesTellTablesWithTheSameWindowsApart` shows for both tables of each pair.
Earlier rows still leave a doubt, since the windows may go by a column of integers.

A model broke the first version in three ways. A column that only repeats the window's start passed for the rows' times. Other partitions' windows lifted a refusal, which was meant to help sparse hours and was undone. And thirty fixed days passed for February.
It also showed that one tenant's days cleared a start inside another's, of another zone. So each partition's last window is now judged too: refused if it keeps to a declared length, and doubted if that length or any of its times span the start.
With neither, or if an undeclared window began over a day before, mixed windows still pass in silence. To doubt them all would warn on most listings of sparse partitions.
A refusal on those times alone would stop any sparse table whose only column of times says when rows were loaded. The cost is a pass over a day of runs, for each first listing of a range in a Parquet table with no tie.

Files with no bounds of times, as in any other format, give the catalog nothing more, and the proof above stands. Two other designs were weighed for them.

- **Never refuse on a guess.** No sound range would fail. But the manual promises to refuse 10:30 in a table of hours, and earlier clients show no doubt, so they would lose rows in silence.
- **Add the doubted window.** No row would be left out, but a sound range would get rows that it did not ask for.

So a right answer was kept before a needless refusal, which now names its remedy. The simulator's tables have no bounds, and seed 203000190 gave one only two midnights. Its model now expects that refusal, if a checked scan of those partitions shows nothing but midnights.

## Every partition's rows

A window with rows on both sides of a start still got only a doubt if other windows fitted the start, and nothing if it began over a day before. It is now refused, in any partition, for up to a year back.
`TestRowsTimesAreAskedWhateverTheOtherWindowsAre` shows another zone, a week, a year and a writer that changed its length. All four were answered before.

- **Times of loading** were the reason not to refuse. A column is now passed over if a nearby window has times that belong to its partition's next one, since windows cannot go by it. A table too sparse to show that is refused until it gives its length.
- **A longer pass over runs** would read a year to list an hour. So the check seeks each partition's last cell, in at most three pages, and reads only that cell's bounds. This was not timed.

## What no rule can mend

The manual promises an exact answer to a range that begins at a window's start, with no declared length, whether or not that window has rows. An answer depends only on the catalog and the request.
Each table that still loses rows has a twin with the same catalog, in which the same request is sound.

| The table | Its twin |
| --- | --- |
| Its files record no times. It has a first day, six hours, another zone, or a mix of zones or lengths. | Its windows are as long as the greatest common divisor of their starts and the range's, and only some have rows. |
| Only some of its columns of times lie on both sides of the start. | Its short windows go by one of the other columns. |
| Its windows overlap within a partition, so their times run into the next. | Its short windows go by a column of integers, and the times say when rows were loaded. |

To refuse the first, or to add its window, does the same to the second. Only a length that every table must declare would end this, and that stops each program that lists a range of an existing table.
