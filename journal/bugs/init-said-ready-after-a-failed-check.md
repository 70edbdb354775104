# Init said "ready" after its check of the store had failed

**How it showed.** With an absent bucket, a wrong region or keys that could not delete, `tamp init` made a cluster and called it ready.

**Cause.** The check refused only wrong answers, so that a cluster could be made before its store was up. It dropped every other error.

**Fix.** Any failure of the check refuses the init, and names the store's answer. A warning would have been missed in scripts, and a store that was never checked may be one that loses data.

**Cost.** The store must be up before `tamp init`, and must answer the check's requests within 9 s in all.

**Test.** `TestInitMakesNoClusterIfItsCheckOfTheStoreFails`.
