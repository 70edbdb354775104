# A writer's own S3 client could destroy its committed file

**Found by** a model that read the code.

**How it showed.** A writer's S3 client sent an upload again after a timeout, and the writer committed. On erasure-coded MinIO the first request could land later, and leave the object unreadable. A plain `Put` of `s3store` did the same after an internal error, if a proxy hid MinIO's headers.

**Cause.** The table listed the name that had been written twice, and `s3store` took every server that it did not recognize for atomic.

**Fix.** Only four servers are now taken for atomic. In any other, [the coordinator commits copies](../one-write-for-each-name.md#a-writers-own-client) of an ingest's files, unless the commit says that they were written once, and a plain `Put` reports doubt.

**Cost.** In such a store, each of those commits takes a renewal, and each file a copy, a lookup and a later delete. Clients of the sixth release pay that too. A plain `Put` there no longer outlasts an internal error.

**Test.** `TestALateWriteOfAWritersOwnClientCannotReachACommittedFile`, `TestNoFileIsCopiedThatWasWrittenOnceOrIsInAnAtomicStore` and `TestAPlainPutIsRepeatedAfterAnInternalErrorUnlessTheServerMayBeMinIO`.
