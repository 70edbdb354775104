# A member that caught up filled its disk

**Found by** a model that looked for why the disk had filled in [a run of the design tier](../the-cycle-on-three-machines.md#the-design-tier-is-missed), in spite of its reserve.

**How it showed.** Three real nodes each had a disk of 512 MiB, and `tamp-lab bench scale` fed them more than they could do. By itself that filled no disk: ingests were refused, and use peaked under 400 MiB.
But one node was paused for 30 s with 255 MiB of snapshots. Within two seconds of going on it exited with "no space left on device".
It is a guess that a member fell behind there too.

**Cause.** The reserve allows for one new snapshot beside the old ones, and a node saves one at a time. But it copied all 24 shards at once, and each keeps its old snapshot until the copy is whole.

**Fix.** Copies take turns. The old snapshots of those under way may take an eighth of the free disk, and one can always run. The same run then caught up in about 2 s, with 355 MiB in use at most meanwhile, by samples a second apart.

**Cost.** On a disk with less free than eight times its snapshots, fewer shards are copied at once. An empty member copies as before.

**The heap.** In the design tier's run it reached the 40% at which the largest tables' ingests are refused. That is the bound at work, and no fault: `TestAReserveWarnsThenStopsLargeTablesThenAll`. How much 32 GiB carry is in the manual's sizing.

**Tests.** `TestAMemberThatWasAwayCopiesNoMoreAtOnceThanItsDiskHolds` and `TestCopiesGoTogetherWhereThereIsRoom`.
