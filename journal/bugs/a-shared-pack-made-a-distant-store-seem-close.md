# A shared pack made a distant store seem close

**Found by** a model, after [copies out of packs](copies-out-of-packs-starved-merges.md) no longer starved merges. With a store 40 ms away, a backlog of packed runs still took 35 s or more to drain, against 5 s without packs. A job of 100 inputs took 4 s.

**Cause.** A worker opens as many inputs at once as the store's shortest answer warrants. An input from a pack that it already had took microseconds. So after one such input, it opened all inputs one at a time, for good.

**Fix.** The time of a packed input is not counted.

**Test.** `TestAnInputFromAPackInMemoryDoesNotMakeADistantStoreSeemClose`.

**Cost.** Until it has read one file that is not packed, a worker opens 16 inputs at once even from a close store. That was not measured.
