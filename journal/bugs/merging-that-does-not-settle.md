# Overwritten bytes, stranded tombstones and broken workers

These are open. Models found them, the first by testing rows on real processes and the others by reading.

| What happens | Why it is not fixed | Test |
| --- | --- | --- |
| Large values that small ones overwrite stay, while they are under a fifth of a cell's rows | The catalog knows a run's rows and bytes, and not which rows it hides. Assuming the worst would rewrite a large cell after every small write. | `TestKnownBugLargeValuesThatSmallOnesOverwriteStay` |
| Imported full runs of an append-only table stay unmerged until `tamp table merge` | Merging them would rewrite the whole table, and free nothing. | `TestKnownBugImportedFullRunsOfAnAppendOnlyTableStayUnmerged` |
