# Renewed keys did not reach encrypted appends

**Found** by a model, in a test of the real programs. Appends to a store with encryption went on with the old keys after they were renewed in `os.environ`.

**Cause.** botocore makes those uploads, and reads the environment only when its client is made. pyarrow reads it for each request.

**Fix.** The client is made again once the keys have changed.

**Cost.** None.

**Test.** `test_encrypted_uploads_use_keys_that_are_renewed_in_the_environment`.
