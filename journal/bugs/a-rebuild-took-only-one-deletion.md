# A rebuild could be told of only one deletion

**Found by** a model, which lost the outputs of two deletions of ranges. A second `--deleted-min-key` or `--deleted-where` was refused, with advice to run the command once for each. That never matches the digest. No release had this.

**Cause.** The library took a list of deletions, but the command made only one.

**Fix.** The command groups the flags in their order. `--next-deletion`, or a second predicate or bound, begins the next deletion.

**Test.** `TestARebuildIsToldOfSeveralDeletions`.

A rebuild that accepts a loss [repeats them too](an-inexact-rebuild-repeated-no-deletion.md).
