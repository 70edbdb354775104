# Some throttling was not waited out

**Found** by a model, in a test of the real programs.

**How it showed.** Go and Python gave up within 5 s at MinIO's `SlowDownRead` and `SlowDownWrite`. Python also did at `KMS.ThrottlingException`, and at a 429 that says `ServiceUnavailable`.

**Cause.** Both wanted exactly `SlowDown`. Python's pattern stopped at a dot, and pyarrow hides the status of a code that it knows.

**Fix.** Both match the prefix. Through pyarrow, Python waits at any error document that says `ServiceUnavailable`.

**Cost.** So it also waits 2 minutes at such a 503, where Go tries 8 times.

**Test.** The new rows of `s3store/testdata/refusals.json`, in both languages.
