# A range that started inside a window left rows out

**Problem.** One partition has windows of six hours, and another of one hour. A scan from 03:00 left out the first partition's row of 04:00, which is in the window of 00:00.
A deletion from 03:00 said that it had succeeded, and kept that row. There was no warning. Declaring the greatest length, as the known issues advised, only added one.

**Cause.** Tamp [guessed the length](../cells-that-lose-rows.md) from the windows' starts and their files' times, and refused only what it was nearly sure of. The hourly partition made 03:00 look like a window's start.

**Fix.** A range passes only if no earlier window of the listed partitions can reach its start. With no length, any earlier window can. With one, any that starts less than that length before.
There are three exceptions, each of which the table's own data or declaration shows:

- Under a length of 31, 92, 184 or 366 days, a window that starts a month ends where a later month starts in the same zone.
- A day that is an hour short ends early if its own partition has a window at the start. Without that, the start could be midnight in the next zone.
- Numbers that are too small to be times are counters if each earlier partition has the start, or the number before it.

Listings are refused in tables with [the safe defaults](../safe-defaults.md), and warn in others. Deletions, drops and replacements are refused in all.

**What the first fix missed.** A range whose first and last window were the same passed as a window's name, unless the table was tied. With a declared hour, a deletion from 00:30 to 00:30 was done and kept its row.
Now such a range is judged like any other once a length is declared, unless a listed partition has that very window (`TestOneWindowAloneIsRefusedIfItIsInsideAnother`).
So in a table that mixes lengths, an empty short window cannot be listed or replaced alone while a window less than the greatest length before it has rows.

**Options that lost.**

- *Refuse windows that are off a grid.* It would stop writers, and cannot express months or zones.
- *Let a start pass if it is a window in every partition.* A writer that changes from six hours to one then hides its old window.
- *Add the window that is cut.* A drop or a replacement would then remove cells that nobody asked for.

**Cost.** A table that is read by ranges needs one more command. A table that mixes lengths can be read across partitions only from a start that suits its greatest length.
On the day that the clocks change, a range is refused if some partition has the day before and not that day. A listing with a length looks at one length of windows before its start, and no longer at eight days.

**Tests.** `TestNoRangeThatCutsAWindowIsListedInANewTable`, `TestEveryWindowsStartPassesOnceTheLengthIsDeclared`, `TestAReplacementFromInsideAWindowIsRefusedInAnOldTableToo`, and `TestARemovalOfRowsThatMayStartInsideAWindowIsRefusedInAnOldTableToo`.
