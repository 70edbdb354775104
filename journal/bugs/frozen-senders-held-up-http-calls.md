# Four frozen senders held up their credential's HTTP calls

**Found by** a model that read the code which gives bodies room, and shown with sockets on a running node. It was in no release.

**How it showed.** Four clients stopped part-way through bodies that were in chunks and over 256 KiB, or that stated 16 MB. Their credential's other bodies of over 2 KiB with a stated length then waited, for up to the five minutes that a request may take.

**Cause.** A body gets room for its whole size before it is read, and kept it however long its sender was silent.

**Fix.** Bodies of up to 256 KiB no longer share room with larger ones. A body that stops arriving for 2 s while any other waits gets 429, and gives up its room.

**Rejected.** Counting only the bytes that have come. Many half-read bodies could then fill the room, and none would finish.

**Cost.** A goroutine for each body of over 2 KiB while it is read. A sender that pauses at a crowded node must send again. Large bodies still wait behind frozen ones that came first, 2 s for every four.

**Tests.** `TestAFrozenSenderOfAnHTTPBodyGivesUpItsRoom` and `TestOnlyABodyThatStallsWhileOthersWaitIsInterrupted`.
