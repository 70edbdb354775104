# The local store served its own files

**Found by** a model. A client with the store's keys could list and read the database's segments, which have the bytes of deleted objects.

**Cause.** Writes refused the store's own folder, but reads and listings had a shorter copy of that rule.

**Fix.** All three use [one rule](../../internal/dev/store/keys.go).

**Test.** `TestTheStoresOwnFilesAreNeitherListedNorRead`.
