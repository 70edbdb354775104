# An import overwrote folded sums

**Found by** a model that tested the unchanged programs.

**How it showed.** A downsampled newest-wins table was moved by export and import. A second import brought one raw sample again, and a sum of 30 became 10. A clone had the same hole, and so had any later request of an import in several.

**Cause.** The catalog took "has had a merge" for "may have folded rows", and a moved or cloned table has had none. It also judged nothing while an import was unfinished.

**Fix.** A run is refused in a downsampled window if its cell has any run from before this import. The table stores where its unfinished import began. Every door makes a dry run first, which has the rule before level 4 too.

A flag "has folded rows" was not chosen: tables that were moved before would lack it, and a handmade manifest cannot say.

**Cost.** A second import of raw rows into such a cell is refused too, as an append is. An import into a table of shard 0 takes one more read for each request.

**Test.** `TestAnImportOverwritesNoFoldedRowThatCameFromElsewhere`.
