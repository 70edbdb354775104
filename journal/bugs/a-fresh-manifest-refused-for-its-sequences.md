# The fresh manifest of a two-step move was refused

**Found by** a model, as a tester of export and import between two real clusters.

**How it showed.** The second import said "the table is in use" if a producer had written between the two exports, though nothing had been written to the new table.

**Cause.** Any sequence above 0 counted as a writer's, even one that the first import had set.

**Fix**, from level 2. Only a sequence that a commit has set counts, and such a one has a summary of that commit.

**Cost.** None.

**Test.** `TestAnImportRaisesASequenceThatOnlyImportsHaveSet`.
