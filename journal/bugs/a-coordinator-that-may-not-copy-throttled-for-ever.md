# A coordinator that may not copy throttled old writers for ever

**Found by** a model that tested [the copies of writers' files](a-writers-own-client-could-destroy-its-file.md), on MinIO, before they were released.

**How it showed.** The coordinators had the permissions that the manual listed, with `PutObject` only under the chain's folder. After the upgrade, every commit of the sixth release's clients was throttled until it timed out.

**Cause.** Any failure of a copy became a throttle, even a lasting refusal. The manual did not say that coordinators now write in tables' folders.

**Fix.** If the store denies the copy, the node ends the lease and denies the commit, and the message names the permission. The manual and the steps to upgrade list that permission. Such writers still cannot commit until an operator grants it, since committing without the copy would risk the file.

**Test.** `TestACommitIsRefusedByNameIfTheCoordinatorMayNotCopy`.
