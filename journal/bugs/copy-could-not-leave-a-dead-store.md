# A copy could not leave a store that was gone

A model found it, in a test of real processes.

The move was refused even after `--accept-store`, since only a stamp in the old store ended the trouble. A move now disregards the trouble of a shard whose acceptance waits. The member that takes the move must be able to read that shard, so one that lacks a replica of it may still refuse.

The test is `TestAnAcceptedCopyCanLeaveAStoreThatIsGone`.
