# A copy of a cluster could delete its original's record of an export

**Found** by a model, reading the code, and then shown in a test on real processes.

**Cause.** Ending an export deleted the record first, and only then asked whether the store was the cluster's own.

**Fix.** It asks first too. So after an override, an export ends only once the store is accepted.

**Test.** `TestACopyThatEndsAnExportLeavesItsOriginalsRecord`.
