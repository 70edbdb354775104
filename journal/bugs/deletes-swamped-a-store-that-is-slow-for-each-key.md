# Deletes swamped a store that is slow for each key

**Found** by a model.

**How it showed.** A store had two disks, and a batch held one for 10 ms a key. When 20,000 files were dropped, other requests waited up to 30 s, and every shard lost the store lease.

**Cause.** The budget counted requests, and began at 64 for each node. So 192 batches of a second each were sent before any read had come back late.

**Fix.** Deletes have [a limit of their own](../deleting-keeps-up.md#starting-slowly), which begins at 2 batches of 16 keys.

**Test.** `TestBackgroundDeletesFillAStoreThatIsSlowForEachKeyButNotItsQueue`. On real processes the slowest append then took 1.3 s, and no commit was unsaved for over 3 s.

**Cost.** After 30 s with no deletes, a store like SeaweedFS takes a few seconds to get their full number again.

**Still open.** A store that became fifty times slower in the middle of a backlog held other requests for up to 28 s, behind the pages that were in flight. A bound on a node's keys in flight would have to be about a thousand to prevent that, and SeaweedFS needs twice as many to reach its speed. A bound that follows the time of the deletes themselves was not tried.
