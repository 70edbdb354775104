# A quarantined run hid the warning of failing jobs

**Found** by a model, using the dashboard in a browser. Another table's jobs failed eight times, and nothing warned until the unrelated file was removed.

**Cause.** Status gave one warning or the other.

**Fix.** It gives both. A job that failed three times before its run was quarantined shows in both.

**Test.** `TestAQuarantinedRunHidesNoFailingJobs`.
