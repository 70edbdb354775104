# Slow readers and waiting calls took what others needed

**Found by** models, on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 120 stopped readers killed a relaying node of 2 GiB, and 152 to 394 a lone node with large runs | Listings were counted, and not their bytes. A relayed one had a window of 16 MiB. | Blocked writes are weighed. Past an eighth of the memory, the oldest are ended. The window is 256 KiB. | `TestUnreadAnswersTakeBoundedMemory`, `TestAListingWhoseReaderHasStoppedCanBeEndedSooner` |
| One client's unread HTTP/1.0 answers got all others refused | They shared one pool | Unread ones may have only half of it | The first of those |
| Idle polls got renewals refused, and followers held a commit for 18 s | Calls that only wait kept room that results needed | What can carry a result has its own budget, and a reserve of open calls | `TestPollsAndFollowersLeaveRoomForResults` |
| A batch on a wide table was applied and never answered | A lease was assumed to take 72 KiB | Leases that do not fit are released and throttled | `TestABatchOnAVeryWideTableIsAnswered` |

Refusing new listings by their bytes was rejected. A part's size is known only once it is made, and stopped readers would keep the room from sound ones.

A large last part is followed by an empty one, which waits for it. At first every kind of listing got that, and a model found that it broke `tamp unneeded release`: see `TestOnlyAListingOfFilesEndsWithAnEmptyPart`.

**Cost.** A relayed listing moves at most 256 KiB in each round trip between the members. Requests may take a second budget of 256 MiB.
