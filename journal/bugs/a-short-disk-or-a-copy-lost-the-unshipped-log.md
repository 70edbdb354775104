# A short disk, or a copy, lost the log that the store lacked

**Found by** a model, by reading. Tests on real nodes then showed both ways.

**How it showed.** In a long outage of the store, every replica's disk ran short, or every machine was replaced in turn. If all their catalogs were then damaged, the commits since the outage began were lost.

**Cause.** A node deleted [its trail](a-long-outage-left-no-way-to-rebuild.md) once ingests were refused for want of disk. Replicas have the same log, so they did that together. And a copied state came with at most 256 KiB of the entries before it.

**Fix.** A trail is never given up. While a majority is short of disk and the store is late, no job is granted either, so the log almost stops and the reserve is left for the link that frees the trail. A donor sends its trail after its snapshot. An earlier release stops reading before that, or sends none, so the protocol needs no new field.

**Options.** Mending from each other's sound pieces does not work, since replicas hold the same state in different pieces. Letting a member give up its trail while a majority has room was rejected too: three members can do so in turn.

**Cost.** Writers and jobs wait for the store once the disks are short, where they used to go on. A member whose disk is much smaller than the others' fills it, and needs more room or an empty folder. A copy during an outage takes longer by the size of the trail, and needs room for it.

**Tests.** `TestAShortDiskKeepsTheLogThatTheStoreLacks`, `TestACopyBringsTheLogThatTheStoreLacks`, `TestAShardIsRebuiltOnTheMemberThatItMovedToDuringAnOutage`, `TestADonorWhoseTrailIsDamagedStillGivesItsState`.

## The fix kept a member from catching up

A model found, on real processes, that a member which had been away for 20 s of an outage could not copy, though its disk was only 55% used. It needed room for its own trail and the donor's.
It now gives up its own once the donor's is arriving and would not otherwise fit. The donor keeps the same entries meanwhile. `TestADonorsTrailTakesTheRoomOfTheRecipientsOwn`.
