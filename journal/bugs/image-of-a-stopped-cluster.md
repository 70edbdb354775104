# An image of a stopped cluster deleted its files

**Found** by models, reading the [fix for copies](copy-of-a-cluster-deletes-its-files.md), and shown in a test of the chores. Part of it is still open.

**How it showed.** An image of whole disks, or a `cp -r` of an earlier release's folders, ran while the original was stopped. It merged, and deleted the inputs. The original came back and listed files that were gone.

**Cause.** An image keeps the time at which a file was made. An earlier release's folder has no record of that time, and `cp -r` leaves no file older than its own birth.

**Fix.**

- A folder also records its disk's serial number, where Linux shows one. A volume that is made from a snapshot is expected to have another; a disk that moves to another machine keeps its own. This was tested against a made-up `/sys`, and on no cloud.
- A folder without that record counts as a copy if its files were written in one go: each within 1 s, plus 1 s a megabyte, of the one before. A node that has run wrote its log long after its first files.
- A shard that has found a copy's stamp looks for a table's files before it lists them. If some are gone it refuses, and says that the copy has their rows. `tamp verify` still works, and accepting the store ends the refusal.

**Why the rest has no fix.** Take two histories. In one, a cluster is stopped and started again. In the other it is stopped, and a perfect image of it is started while the original stays off. Every byte of the disks, the store and the network is the same in both, so any program acts the same in both.
Let F be a file that was live at the stop, and is merged after the start. In the first history, promise 11 says that F goes in bounded time, with no operator. In the second it says that F stays for as long as the original is off, which has no bound. No program does both.
A copy of an earlier release's folder that pauses between files is, likewise, a folder that could have been written in place.

| Idea | Why it fails |
| --- | --- |
| Keep only what the original needs | That is every F: a whole copy of the data for each cold start, with the rows that were deleted since. |
| Keep it for a week | The original may be off for eight days, and deleted rows outlast their purge period. |
| A lease, or a conditional write, in the store | The image has all that the original would show to renew it. |
| Have the original take over the image's merges | It would learn of them from the store, but the image's outputs also have rows, and lack others, by writes that the original never had. |
| Compare more of the machine, such as its addresses | It catches more images, and no perfect one. Each further sign also changes in some ordinary restart. |

So the choice is between this loss and asking an operator after every power cut and every reboot of a lone node, with no purge of deleted rows until one answers. An override has an operator at hand, so [it does ask](override-on-a-copy.md).

**Cost.** A cold start asks for `--accept-store` if most disks have new serial numbers, or if most folders are an earlier release's and were in use for under a second. While a copy's stamp is in the store, each whole listing asks the store for its files, for up to 2 s.

**Tests.** `TestAnImageOnAnotherDiskIsACopy`, `TestACopyThatKeepsNoTimesIsKnownByThat` and `TestAnOriginalRefusesToListFilesThatItsCopyHasDeleted`. `TestAnImageOfAStoppedClustersDisksDeletesNoneOfItsFiles` shows what is left.

**Rejected.** The file system's id: XFS derives it from the device's number, which may change at a reboot. Refusing every listing beside a copy's stamp: a rehearsal would then stop the original's readers.

## Never expiring an epoch's backup (tried, and undone)

What an image drops is now in the backup from its start, until that expires. So expiry was changed to spare those backups.

| | As it is | If they never expire |
| --- | --- | --- |
| A rehearsal drops a table, and then makes as many backups as are kept | Its file is deleted | It stays |
| A real cluster has three power cuts, drops a table of six files, and does the same | None is left | All six stay, until an operator deletes three backups |

The two are one run to the program. So every power cut, and every reboot of a lone node, would keep a copy of the data for good, with each row that was later erased or expired.
That harms plain use, to guard against an admin's own drop, made with the real keys, a whole cycle of backups earlier. It was left out. `TestKnownBugWhatAnImageDropsIsLostOnceItsEpochsBackupExpires` shows the loss.

## Never expiring a recovery's backup (kept)

That cost is the power cuts'. An override, a restore or a takeover is rare, and has an operator at hand. So from level 4 the backup from its start stays until it is deleted, and status asks for that once it would have expired.
Copied folders delete nothing before a takeover, so this covers them too. What is left is a perfect image, which the proof above is about.
The cost is one more step after a real recovery. The test is `TestWhatARehearsedRestoreDropsStaysUntilAnOperatorDeletesItsBackup`.
