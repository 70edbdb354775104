# Large deletions travelled in each lease, and filled a coordinator's memory

**Found by** a model. Four open deletions each named 15,000 users in one `IN`, which is within the limits, and 600 slots on two cores took their jobs. Two of three coordinators with 2 GiB died. With no limit, one reached 5.2 GiB. With 10 users in each deletion, a coordinator took 128 MiB.

**Cause.** Each rewrite's lease carries all of its table's open filters. `Outcome.RoughSize` left them out, so such a grant counted as about 300 bytes. The leader sent a copy with each grant, and the door decoded each copy, into several MB, and kept it until the worker read it. A heap profile had 671 of 707 MB there. A worker kept a copy for each slot too.

**Fix.** A leader's report to a door has each filter once, and its grants name theirs by place. A process that decodes a large filter, whether door or worker, keeps one copy for as long as any job has it. So filters take at most as much memory as they do in the catalog, which has [its own limit](open-deletions-filled-the-memory.md). `RoughSize` counts filters, cut keys and slices.
The same load now leaves the largest coordinator at 472 MiB. With the slots in 100 workers it was 594 MiB, on nodes of 1 GiB.

What a worker receives has not changed, so earlier workers go on as before. The sixth release's workers, and a cluster that still had one of its members, both deleted exactly the right rows. A door says that it understands the new reports. An earlier release's door would ignore the new fields, and its worker would then delete nothing from a file that the catalog marks as done.

| Option | Outcome |
| --- | --- |
| Share only once a message is decoded | Not built. 600 grants would still send 600 MiB between nodes, ahead of their shard's other answers, and a link drops what passes 64 MiB. |
| Send each filter to a door once, by its deletion's number | Not built. Reports can be lost, so the leader would have to track what each door has. |
| Grant fewer jobs at once | Not built. It would slow the deletion, and keep the copies. |

**Tests.** `TestTheJobsOfLargeDeletionsMakeSmallReports`, `TestAProcessKeepsOneCopyOfALargeFilterAndOnlyWhileItIsUsed` and `TestADoorAsksForSharedFiltersAndGetsThemRestored`.

**Cost.** Three bytes in each message from a door to a leader. The jobs of one Go worker may share a filter, so a custom merger must not change one. A door still sends the filters to a worker with each job.
