# An append-only file's oldest row won in a newest-wins table

**Found by** a model that tested the unchanged programs.

**How it showed.** Such an sstable with a repeated key was imported with no word, and a scan gave the key's first row.

**Cause.** An sstable's versions of a key are read newest first, but an append-only table writes its rows oldest first.

**Fix.** An import looks for the sequence number that marks such rows, in the files that Tamp wrote, and refuses them.

**Cost.** Those files are read whole, unless an unedited export names them.

**Test.** `TestANewestWinsTableRefusesAnAppendOnlyFileThatRepeatsAKey`.
