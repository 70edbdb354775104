# Python could not write 10 to 32 MiB to a store with its own authority

**Found by** a model that tested the unchanged programs.

**How it showed.** With `SSL_CERT_FILE` naming the authority of `tamp store`, appends of 1 and 40 MiB committed, and one of 15 MiB failed with an error that blamed the keys. An `HTTP_PROXY` that could not reach the store had the same effect.

**Cause.** Files of those sizes went through botocore, and the others through pyarrow. That client of botocore's was made without pyarrow's authorities and proxy, which a second one, for checksums, had.

**Fix.** One function makes every client of botocore's from the arguments of pyarrow's filesystem. It also trusts `SSL_CERT_DIR`, as pyarrow does. A certificate that is not trusted gets its own advice.

**Cost.** None.

**Test.** `test_uploads_have_the_trust_and_the_route_of_reads`.
