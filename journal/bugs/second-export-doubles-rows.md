# A fresh export doubled rows

**Found** by a model, in a test of the real programs. A running job committed between two exports, and the importing table listed its inputs and its output.

**Cause.** An import never noticed that the table had runs which the export no longer names.

**Fix.** An export that adds files of its cluster's own is refused if any cell has more rows than the export's runs that are already imported. That costs one listing of the table.

**Test.** `TestAFreshExportAddsNoRunBesideThoseThatItWasMergedFrom`.

**Not chosen.** Comparing paths fails once the importing cluster has merged. Applying the rule to every manifest would refuse a second folder, or an engine that sends only what is new.

**A second try.** A model then tested the fix on the real programs. An export with no new run passed, so rows that the old cluster had erased stayed. The first fix told an export from a folder's manifest by the look of its new paths. A folder's manifest now says what it is, and every export is compared.

**A third.** A model saw, by reading, that a merge in the importing cluster lessens the rows, so that the count passed with an erased run among them. A dry run now tells how many runs were ever imported,
and a table that has files of its own takes only an export that names them all (`cmd/tamp/testdata/import-after-merge.txtar`). That also refuses one whose missing runs had only expired, since nothing says which they were.
