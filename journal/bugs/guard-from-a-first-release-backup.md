# A replacement that was read from a first-release backup lost later rows

**Found** by a model, reading the code, and then shown on the real programs.

**How it showed.** Under the first release a backup was made, and then a row was written. After the upgrade, `tamp scan --backup --guard` and `tamp put --replace` gave no conflict, and the row was gone.

**Cause.** That release kept no version for a run, so all its runs have 0, in the backup and in the cluster alike.

**Fix.** A listing of such a backup gives each run the table's version, which no cell of the cluster can have. So a replacement that was read from it always conflicts, and must read the table itself.

**Test.** `TestAListingOfAFirstReleaseBackupGuardsNoReplacement`.
