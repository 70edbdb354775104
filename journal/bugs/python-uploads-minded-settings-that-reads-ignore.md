# Python's uploads minded settings that its reads ignore

**Found by** a model that tested the unchanged programs.

**How it showed.** Every append failed with an empty `REQUESTS_CA_BUNDLE`, a stale `AWS_SECURITY_TOKEN` or `AWS_CREDENTIAL_EXPIRATION`, or a credentials file that repeated a profile. No release had this bug.

**Cause.** Uploads [go through botocore](python-repeated-an-upload-under-its-name.md), which reads more variables than pyarrow, and parses files more strictly.

**Fix.** botocore is handed the environment's keys and the authorities to trust. A credentials file that it refuses is read leniently.

**Cost.** None.

**Test.** `test_uploads_ignore_what_only_botocore_would_mind`.
