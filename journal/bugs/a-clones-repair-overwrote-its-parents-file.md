# A repair in a clone overwrote its parent's file

**Found by** a model that tested the unchanged programs.

**How it showed.** `tamp table replace-file --yes`, rehearsed in a clone with a wrong copy, changed the rows of the real cluster.

**Cause.** A file that is not quarantined is put back at its own path, and nothing asked whose that was.

**Fix.** A clone puts nothing outside its root. Any other cluster puts a borrowed file back only from a copy that is proven, whatever the operator vouches for.

**Cost.** Such a file must otherwise be mended by its owner, or quarantined first.

**Test.** `TestARepairLeavesAnotherClustersFileAlone`.
