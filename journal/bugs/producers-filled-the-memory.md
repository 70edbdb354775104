# Producers filled the memory, and coordinators died again at each start

**Found by** a model. 2,000 tables with no files were written from a log of 1,024 partitions, with a producer for each, as the manual advises. Coordinators of 1 GiB died, in one run after the writers had stopped, and died again when they were restarted.

**Cause.** A table's producers never left memory, and the catalog counted 2 KiB for a table whatever it had. An idle table kept them a second time in its packed header. After a cold start, the way back to the epoch's start copied all of a table's producers at its first change.

**Fix.** From level 6, producers that take over 4 KiB count as unsaved memory, and sweeps and checkpoints move them into [a tree of small pages](../../internal/core/nametree/nametree.go). A header has only the tree's root. The way back notes each producer when it changes. The same load then left each node at 590 MiB on 4 cores. On 32 they still died, [for other causes](small-coordinators-ran-out-of-memory.md).

| Option | Outcome |
| --- | --- |
| Pack the producers more tightly, and refuse new ones past a limit | Not built. A producer remembers 32 commits, which take up to 1 KB, so 4,000 tables of 1,024 need gigabytes however they are packed. |
| One page for each table | Not built. Each commit would read and write all of its table's producers. |
| The ledger's trie of hashes | Not built. Its values are 16 bytes, and snapshots need the producers in the order of their names. |
| A B-tree of 4 KiB nodes under a map of recent changes | Chosen. A changed producer keeps its path in memory, so saving never waits for the disk. |

**Tests.** `TestProducersCountAsMemoryAndLeaveIt`, `TestProducersOnDiskGiveTheSameOutcomesAndNeverWait`, `TestTheWayBackHasOnlyTheProducersThatChanged` and `TestARewindBringsBackProducersThatAreOnDisk`.

**Cost.** In a table with many producers, the first commit of each after a save reads two or three pages, and the next save writes them again. [Measured](../many-producers.md), that slows no commit while they fit in memory. The removal of a file reads all of its table's producers in the shard's turn.
Below level 6 nothing changes, and after the upgrade an idle table's producers stay in memory until it is next used.
