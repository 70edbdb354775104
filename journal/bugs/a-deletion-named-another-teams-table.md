# A deletion named another team's table

**Found** by a model.

**How it showed.** While a shared pack held up an erasure, `tamp table deletions` and `tamp status TABLE` showed its table's name to a credential that was limited to other tables.

**Cause.** The words that say what keeps a pack were withheld only from the cluster's status.

**Fix.** Both answers replace a name outside the caller's prefix with "another table". The words themselves stay, since they are also in the answers to log entries of a released level.

**Test.** `cmd/tamp/testdata/keeper-of-another-team.txtar`.

**Cost.** None.
