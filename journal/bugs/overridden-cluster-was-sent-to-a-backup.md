# An overridden cluster was told to export from a backup, which cannot work

**Found by** a model that followed the runbook on real processes.

**How it showed.** `tamp export --backup` waited 100 s and failed, and then advised `--cluster-gone` for a cluster that was running.

**Cause.** That export waits for a stamp, and an overridden cluster finishes none until its store is accepted. The advice was true only of a rehearsal beside a running original.

**Fix.** Both refusals and the runbook now say so. The wait stays: without it a rollback could take the mark unnoticed.

**Test.** `TestScripts/outage` checks the first refusal.
