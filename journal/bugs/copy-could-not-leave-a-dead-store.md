# A copy could not leave a store that was gone

A model found it, in a test of real processes.

The move was refused even after `--accept-store`, since only a stamp in the old store ended the trouble. A move now disregards the trouble of a shard whose acceptance waits. For a shard of which it has no replica, a member goes by those that it has. At first it did not, and a model found that every member of a cluster with more members than replicas still refused.

The test is `TestAnAcceptedCopyCanLeaveAStoreThatIsGone`.
