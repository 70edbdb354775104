# A writer's safe point outlived the history in which it was true

**Found by** a model, with the metrics example. After a recovery, about 15 of 24 tenants lacked samples for good. After `tamp table restore`, the restored tenant did. And after a tenant's table was dropped, a running ingester added all its old samples again.

**Cause.** The manual's recipe starts a writer at a safe point, and commits from each table's stored offset. Each shard saves its changes at its own moment, so a recovery can take a table back to before the safe point. The next commit then moved the offset past records that it did not have. The manual said to start from an earlier point, but a supervisor restarts a writer before any operator can. In the other direction, the example took a new table's offset of 0 for a recovery.

**Fix.** A commit gives `read_from`. From level 6, a table [whose offsets are in doubt](../../internal/core/catalog/safepoints.go) refuses one that read from past its stored offset. The writer goes back only when it is told to, so a dropped table replays nothing.

| When the doubt ends | Outcome |
| --- | --- |
| At the producer's first sound commit | The first plan, and unsound. A writer that reads again commits 100 to 200 and is killed. Its successor starts at the safe point of 5000, and leaves the hole from 200. |
| Once the offset passes the highest that was refused | Not built. It needs state for each producer, and a replica that lags behind the safe point still ends it too early. It also never ends for tables that do not exist yet. |
| When an operator says so | Chosen. It needs one small record for each shard, and nothing for each table or producer. |

A model then found four more ways back that the first fix did not know: an override with no store, the import of a backup's export, a restore just before the rise to level 6, and the repeat of a lost drop.
The first fix had exempted every name that was dropped since the recovery. But the recovery may have lost a later table of that name. So a name is now exempt only if its table took a commit between the recovery and the drop.
An idle tenant that is dropped before the operator's consent therefore gets its old records back with its next one. That is the lesser harm, since a second drop mends it.

Another model found three more. An export and import dropped the doubt, so the manifest now carries it. The example's steps left out the replay, which a tenant needs if it sends nothing more. And the rise to level 6 stopped older writers after a recovery that had long been finished, so it now leaves those out.

**Tests.** `TestAnExportCarriesTheDoubtAboutATablesOffsets`; `TestEveryOtherWayBackPutsOffsetsInDoubt`; `TestAfterATakeoverAWriterMustReadFromTheStoredOffset` and the two after it; `offsets.txtar`; `test_a_restored_table_has_its_writer_read_again`; `TestARestoredTenantGetsItsSamplesBackAndADroppedOneDoesNot`.

**Cost.** After a recovery or a restore, a writer that gives no `read_from` is refused until `tamp table trust-offsets`. Until that command, a restart or a new tenant can make a writer read its log again. A shard remembers 4,096 names that were dropped since its recovery, and a later table of any other name is in doubt.
