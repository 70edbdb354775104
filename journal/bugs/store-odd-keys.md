# `tamp store` took keys that it never listed, and read `a//b` as `a/b`

**Found** by a model, with single requests to the real store.

**Cause.** Keys were checked only for writes and deletes, and only their first and last names.

**Fix.** A new key may not have `.sgwtmp` as a name, or a character that XML cannot carry. A read of a key that is no plain path finds nothing.

**Test.** `TestKeysThatWouldNotBeListedAreRefusedAndNoKeyReadsAnothers`.
