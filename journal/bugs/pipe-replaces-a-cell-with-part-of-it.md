# The manual's pipe for corrections erased rows when one of its programs failed

**Found** by a model, in a test of the real programs. A filter that failed after three rows left three of 100. A scan with a mistake in its flags left the guard of an earlier scan, the filter printed `[]`, and the cell was erased. Both had status 0.

**Cause.** The end of a pipe looks the same whether its writer succeeded or failed. An old guard was removed only after the flags had been parsed.

**Fix.** The guard now has a sum of the keys that the scan printed. `put --replace` takes a pipe only if it brings the same keys, and CSV only if its last line ends. Anything else must come from a file, which the manual writes with `&&`. A command line that fails to parse removes the guard too. A pipe that adds or drops rows is now refused, which is the cost.

**Test.** `cmd/tamp/testdata/replace-cells.txtar`.

**Not chosen.** A count of rows: a filter that makes two rows of each could fail at just half. A closing `]`: a filter prints that after a failed scan too.
