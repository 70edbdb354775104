# `--also-gone` wanted the backup's own cluster named too

**Found** by a model, testing real programs.

**How it showed.** A restored cluster and its parent were both lost. An export with `--cluster-gone --also-gone PARENT` was refused.

**Cause.** The silent clusters were counted before those that were named were taken out.

**Fix.** If the backup's cluster is silent, the others that were named are taken out first.

**Test.** `TestAnExportOfAGoneClustersBackupNeedsOnlyItsParentNamed`.
