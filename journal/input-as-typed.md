# Input means what was typed, at any size

**Decision, which stands.** `tamp put` streams its input through an external sort, and refuses whatever could be read in two ways.
Flags are decimal, and an empty one is an error. Timings are single runs on 8 cores of a virtual machine whose load average was over 50.

## Guessing

Misuse of the commands gave wrong rows with exit status 0: `--window 010` was window 8, a CSV line above the heading was passed over
although it was a row, and `--partition "$UNSET"` chose the cell with no partition.

| Problem | Options | Chosen, and why |
| --- | --- | --- |
| Where a CSV's heading is | The first line that has the key's name; always line 1; line 1, but for lines that cannot be rows | The third. The first loses rows, and the second refuses what spreadsheets save. `--heading-line` settles the rest. |
| An empty flag | Take it as absent; take it as the empty name; refuse it | Refuse. A script with an unset variable means neither. `--no-partition` says the second. |
| A delete with no cell | Delete in every cell; refuse if the table has cells | Refuse. A tombstone in each cell is a large write from a slip. |
| `scan --json \| put` when the scan fails | A trailer line that `put` requires; `pipefail`; never stop at a line's end | The third. A trailer breaks other readers of JSON Lines, and `pipefail` reports the failure after the commit. |

For the last, each write to the pipe ends inside a row and is at most `PIPE_BUF` long, so even `kill -9` leaves text that is not JSON.
A filter in between that drops the broken line hides the failure again. A row of totals at the foot of a CSV is still a row, since nothing tells it apart.

## Size

| | Before | After | What did it |
| --- | --- | --- | --- |
| `put` of 256 MiB of CSV, 19 million rows | 8.4 GB, 59 s | 245 MB, 20 s | Rows packed in 32 MiB batches, which are sorted and spilled while the next fills |
| `files` of a million; with `--json` | 18 s; 25 s | 2.1 s; 2.8 s | Appending to one buffer, and JSON without reflection |
| `scan` of 19 million rows; with `--json` | 37 s; 59 s | 2.9 s; 4.2 s | The same |
| `put` of one row into each of 8,000 windows | 26 s | 2.8 s | 16 uploads at once |
| `scan` of those | 5.7 s | 1.2 s | Small files are fetched 16 ahead |

The last two were found only by timing a shape that nothing had been tuned for. The machine's load differed between their two runs.
