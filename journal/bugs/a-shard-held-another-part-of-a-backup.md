# A shard held another part of a backup than the register named

**Found by** a model, in the simulator: `TestDisasters` 402064348 and 402014332 at cf1c4402. The second was first [taken for the checker's fault](../review-of-the-checkers-false-alarms.md).

**Problem.** After a rollback of the store, two shards may go on from different histories. In the first seed, shard 0's register had shard 1's part of a complete backup at one link.
Shard 1 went on from a log in which that tag was unsettled, took it again at a later link, and trimmed the first. In the second, shard 1 had lost its tag beyond a gap, and the takeover gave it a stand-in, which held other files.
Both shards had *a* tag with the backup's id, and nothing compared more than that. So the backup stayed complete, and could be exported.

**Options.**

| Option | Result |
| --- | --- |
| The registrar compares each part with the shard's tag | Needed, since a shard may take its tag again at any time after a rollback. Alone it is too late: in an earlier trial the shard trimmed first. |
| The takeover compares them before any shard goes on | Needed. A first version looked only at the shards that it took over, and missed one that had kept its own head. |
| Point the shard's tag back at the register's part | It would save the backup in the first seed, but not in the second, and needs a new command. Not built. |

**Fix.** Both comparisons, and the same in the check before an export or a clone. A backup that fails one is disowned, and so is listed as missing.
If another cluster is still writing, a shard may merely have been read before the backup was made. So a takeover that is about to disown one first lists the heads again, and starts over if any has moved.

**Cost.** Such a backup cannot be mended by putting links back. Before level 5, a takeover cannot ask a shard that keeps its own state for its tags, so only the registrar finds that case.

**Tests.** `TestABackupIsDisownedIfAShardGoesOnFromBeforeItsPart` and `TestAShardSaysThatItsTagIsOfAnotherStateThanTheRegistersPart`.
