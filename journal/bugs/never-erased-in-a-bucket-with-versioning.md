# A deletion was never called erased in a bucket with versioning

**Found** by a model.

**How it showed.** It stayed *done* even after a lifecycle rule had expired every old version.

**Cause.** The search asked only whether the bucket had ever had versioning.

**Fix.** In such a bucket the same search lists versions in the place of objects. It trusts only the servers whose listings are known to be whole.

**Test.** `TestAListingOfOldVersionsShowsDeletedObjectsUntilThoseExpire`, and `TestOldVersionsHoldADeletionUntilTheyExpire`.

**Cost.** The coordinators need `s3:ListBucketVersions`.
