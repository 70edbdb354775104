# A merge kept a count of rows that was false of its output

**Found by** a model that read the code.

**How it showed.** Two files of one row, each with `num_rows=1` in its metadata, merged into a file of two rows that said the same.

**Cause.** An entry that Tamp does not know is kept if every input has it.

**Fix.** An entry is left out if its name speaks of a count, and its value is the file's own count of rows.

**Cost.** None.

**Test.** `TestEveryReaderReadsFromAnOutputWhatItReadFromTheInputs`, case `row-counts`.

**What did not work.** No rule tells every entry about a file from one about its values. Leaving out all that are unknown would lose units, owners and the writer's time zone, so the others are still kept.

**A second try.** A model then lost `account=100` from a merge whose first input had 100 rows. The value must now be the count of every input, and the name as a whole must be that of a count (case `not-row-counts`).

**A third.** That rule kept `file_row_count`, as a model found on the real programs. Any word may now come before a name that speaks of rows or records (case `named-row-counts`).
