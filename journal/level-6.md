# Pinning level 5, and opening level 6

be3313b1 is the sixth release, so its rules and its store's database may never change. [Level 4 was pinned](level-5.md) in the same way. [The list of level 6's rules](../internal/server/upgrade/README.md) has what has changed since.

## The logs

be3313b1's tests and simulator wrote 48,022 logs. Eleven do not replay on be3313b1 itself. Coverage chose 544, which take 2.4 MB and replay in 2 to 4 s. The recording was ended after 16 minutes, while two tests of leaked leases were still running.

I then turned off, one at a time, each of the 47 places where the catalog asks for level 5. The archive caught 29. A search of all the logs found two more, which it now has too.
**No log catches the other 16.** Nine of them only label a command at the door. The rest are in a genesis, in two answers to readers, and in four rules of the apply: the safe defaults of a table that becomes unsorted, a repeated commit in a shard that has lost its store, packs in a table that borrows files, and a job of one run in a published table. No log was written for those four.

## The clusters

Three were recorded from the real programs: one that was killed in `tamp upgrade finish`, one with packs, offsets and a store that was killed with its database, and that one after a restore from the chain.
The first recording could not be opened, because the script stored the database's folder `reserve` as if it were the older store's file of that name.

## The refused work

It had changed level 5 in [three places](the-refused-work.md#what-it-had-changed-in-level-5). Those were found by reading, and moved before the logs were recorded.
