# Bugs

One file for each. Models found them all. [The README](../../docs/known-issues.md) lists those that are open.

- [The last fresh seeds: a backup given up, a stray object, a late merge and a false alarm](the-last-fresh-seeds.md)
- [A table's layout, or many slots, took a worker past its memory](a-layout-took-a-worker-past-its-memory.md)
- [Long keys in small blocks left many small sstables](long-keys-left-small-sstables.md)
- [A merge of sstables ignored the level of compression](sstables-kept-their-level.md)
- [A deletion waited for a file with older annotations of times](a-deletion-waited-for-older-times.md)
- [Copies out of packs hold runs through an outage of the workers (open)](copies-held-runs-through-an-outage.md)
- [One short pause put off the next failover by a second](one-short-pause-put-off-a-failover.md)
- [A node's status repeated an old failure](a-nodes-status-repeated-an-old-failure.md)
- [Each change of leader let a deep cell grow](each-change-of-leader-let-a-deep-cell-grow.md)
- [Many deep tables starved the cold ones](many-deep-tables-starved-the-cold-ones.md)
- [A restore from a lagging copy lost merged rows](a-lagging-copy-loses-merged-rows.md)
- [Five kinds of write still shared a name](writes-that-still-shared-a-name.md)
- [An abandoned upload destroyed a committed file](an-abandoned-upload-destroyed-a-file.md)
- [A writer's own S3 client could destroy its committed file](a-writers-own-client-could-destroy-its-file.md)
- [A coordinator that may not copy throttled old writers for ever](a-coordinator-that-may-not-copy-throttled-for-ever.md)
- [A follower copies a writer's files in another store](a-follower-copies-files-in-another-store.md)
- [Large deletions make every result of a wide worker late](large-deletions-make-every-result-late.md)
- [Sound files on Garage were called damaged](sound-files-on-garage-were-called-damaged.md)
- [Init said "ready" after its check of the store had failed](init-said-ready-after-a-failed-check.md)
- [A Go client's renewals for a lost shard held up its other calls](renewals-for-a-lost-shard-held-up-the-others.md)
- [A hole in the chain was written over](hole-in-the-chain-was-written-over.md)
- [A replica that restarted in a second takeover could not adopt its state](a-pinned-segment-was-dropped.md)
- [A restore mishandled the imports since its backup](restores-and-imports.md)
- [Faults of takeovers in another store](takeovers-in-another-store.md)
- [A salvage applied an Iceberg append twice](salvage-repeated-an-append.md)
- [Two seeds of restores to a time](two-seeds-of-restores-to-a-time.md)
- [A restore to a time went back too far, if it also ended a move](restore-at-read-a-stale-copy.md)
- [A `Batch` was carried out and answered 429](a-batch-applied-and-refused.md)
- [A `replace` without `version` could miss a write](a-replace-without-a-version-missed-a-write.md)
- [A backup failed just after the store's clock jumped](backup-failed-at-a-jump-of-the-stores-clock.md)
- [A backup that a lifecycle rule removes does not expire](removed-backup-does-not-expire.md)
- [A backup that the store had lost sight of was taken for deleted](absent-backup-taken-for-deleted.md)
- [A backup that was made during a move's last look stayed in the old store](backup-in-a-moves-last-look.md)
- [A backup with an altered object was listed as complete](altered-backup-listed-as-complete.md)
- [A backup with only its mark was taken for deleted in a store with room](emptied-backup-taken-for-deleted.md)
- [A backup's manifest could not be imported again](a-backups-manifest-could-not-be-repeated.md)
- [A backup's marks did not ask for encryption](backup-marks-not-encrypted.md)
- [A bad run was never quarantined if each worker did one job](one-job-workers-never-got-a-run-quarantined.md)
- [A merge started late after its input's fourth attempt](a-late-merge-after-a-fourth-attempt.md)
- [A bit that flipped in a garbage record had a live file deleted](a-flipped-bit-in-garbage-deleted-a-live-file.md)
- [An image acknowledged an ingest just before its epoch began](acknowledged-before-the-epoch.md)
- [An importer deleted its source's live files](an-importer-deleted-its-sources-live-files.md)
- [A bit that flipped in a log entry was written to disk and sent to peers](a-flipped-log-entry-was-written-and-sent.md)
- [A bit that flipped in a producer's record was never noticed](a-flipped-producer-was-never-noticed.md)
- [A bit that flipped in a run was served for ever](a-flipped-bit-in-a-run-was-served.md)
- [A blocked build's result could commit](a-blocked-build-commits.md)
- [A boot deleted a snapshot on the word of a record that might not be synced](boot-deletes-a-snapshot-too-soon.md)
- [A busy Go client was cut off again and again](a-busy-client-was-cut-off-again-and-again.md)
- [A busy Python client was lost when all members were replaced quickly](python-lost-by-quick-replacement.md)
- [A cell waited for gaps that no writer had](a-cell-waited-for-gaps-that-no-writer-had.md)
- [A cell that merged to nothing gave a false conflict, or hid a true one](an-emptied-cell-loses-its-guard.md)
- [A census counted a generation that nobody else knew](census-counted-an-unknown-generation.md)
- [A census counted the reply of a member that had since lost its disk](census-counted-a-lost-disks-reply.md)
- [A change of leader failed a backup that was asked for](backup-failed-by-a-change-of-leader.md)
- [A client counted addresses that its members had left, and not those that they had moved to](stray-address-and-reused-machines.md)
- [A client of a copy learnt the original's addresses](client-of-a-copy-writes-to-the-original.md)
- [A client kept its dead connections to nodes that had changed address](a-client-kept-dead-connections.md)
- [A client stayed 5 s at a door that reached fewer shards](a-client-stayed-at-a-door-that-reached-fewer-shards.md)
- [A client that had checked a file once missed later damage to its page headers](python-remembered-file-has-unguarded-headers.md)
- [A client with no credential could exhaust a secured node's memory](requests-decoded-before-the-check.md)
- [A client's calls for a lost shard held up its others](calls-for-a-lost-shard-held-up-the-others.md)
- [A cluster deleted files that a related cluster's backup or export named](related-clusters-backups-and-exports.md)
- [A cluster moved into the bucket that its rehearsal had used](move-into-a-rehearsals-bucket.md)
- [A cluster whose folders had been moved left no note of its store's move](migrated-clusters-move-left-no-note.md)
- [A column from `pandas.cut` was refused with no cause](python-categories-of-intervals.md)
- [A column named `__filename` made every query fail](parquet-reserved-column-name.md)
- [A completion that raced with an abort reported success](store-completion-races-abort.md)
- [A conditional delete in a batch ignored its condition](store-conditional-batch-delete.md)
- [A copy could not leave a store that was gone](copy-could-not-leave-a-dead-store.md)
- [A copy exported a table before it knew that it was one](export-in-a-copys-first-second.md)
- [A copy followed its original from a store that had been emptied](copy-followed-from-an-emptied-store.md)
- [A copy inherited an unfinished acceptance](copy-inherits-an-acceptance.md)
- [A copy moved back into its original's store, or followed it to a new one](copy-moved-into-its-originals-store.md)
- [A copy of a cluster could delete its original's record of an export](copy-ended-its-originals-export.md)
- [A copy of a member could pass its placement to the real ones](placement-from-a-copy.md)
- [A copy of the data folders deleted the original's files](copy-of-a-cluster-deletes-its-files.md)
- [A copy onto itself recorded the checksum of no bytes](store-copy-onto-itself.md)
- [A copy that had moved at level 1 could go back with `--allow-missing`](level-1-copy-went-back-with-allow-missing.md)
- [A copy that started before its network evicted its original](a-copy-that-started-before-its-network-evicted-its-original.md)
- [A copy that was accepted was stopped again by a member that looked late](accepted-copy-stopped-again.md)
- [A copy went back to its original's store from one that was down](copy-returned-from-a-store-that-was-down.md)
- [A copy's shard took an old acceptance from shard 0](copy-passes-on-an-acceptance.md)
- [A credential that an override had lost worked again](lost-credential-worked-again.md)
- [A credential worked again after a second override had lost its incarnation](second-override-revived-a-credential.md)
- [A cut-off reader's snapshot outlived its pin](a-snapshot-outlived-its-pin.md)
- [A damaged footer was read as nulls, or as no rows](parquet-damaged-footer.md)
- [A dataset lost NaN rows once it was passed on](python-nan-passed-on.md)
- [A dataset that was made from a snapshot's lost its guards](python-derived-dataset-sheds-its-guards.md)
- [A dataset that was registered with DuckDB by hand lost rows](duckdb-dataset-by-hand.md)
- [A dead member's stale reply stops the other four after a power cut](stale-reply-stops-four-of-five.md)
- [A decimal key found no rows](python-decimal-key.md)
- [A decline was forgotten with its leader, and a job waited a whole lease](decline-lost-with-its-leader.md)
- [A delete that a later row of the same put hid led to no purge](delete-hidden-within-a-put.md)
- [A deleted export came back as missing](deleted-export-came-back-as-missing.md)
- [A deleted row was never purged if its key was written again](an-overwritten-tombstone-cancels-its-purge.md)
- [A drill of a drill had its export confirmed by its parent alone](drill-of-a-drill-asked-only-its-parent.md)
- [A drill that was cleared away in a full store still reached a real restore](drill-cleared-in-a-full-store.md)
- [A drill's export of many tables ran out of time](drills-export-of-many-tables-timed-out.md)
- [A drill's export waited for a cluster that was long gone](drill-waited-for-a-dead-grandparent.md)
- [A drill's inherited export refuses a move from a store that is down](a-drills-inherited-export-refuses-a-failover.md)
- [A drill's revocations and exports reached a real restore](drill-reached-a-real-restore.md)
- [A dump that ran out of room could pass for a whole one](dump-ends-on-a-row.md)
- [A fake store judged a request that was not its test's](stray-request-in-a-test.md)
- [A file that was written for old format options committed under new ones](a-write-under-changed-options.md)
- [A file with the same coordinate system in other words is refused (open)](one-coordinate-system-in-other-words-is-refused.md)
- [A follower's files were deleted before `SafeUntil`](files-went-before-safe-until.md)
- [A fork never exited if its parent had given the client a filesystem](fork-with-a-given-filesystem-never-exited.md)
- [A forked client read another file's rows](python-forked-client.md)
- [A forked process crashed or hung at its exit (partly open)](python-forked-child-crashes-at-exit.md)
- [A forked process hung on a lock that its parent's thread held](python-fork-inherits-a-held-lock.md)
- [A fresh export doubled rows](second-export-doubles-rows.md)
- [A fresh export passed for imported though the table had dropped its rows](fresh-export-names-dropped-rows.md)
- [A fresh manifest turned retention back on, or left a shorter period in force](fresh-manifest-and-retention.md)
- [A full store could not be freed by deleting or expiring backups](full-store-not-freed.md)
- [A job was made of a run with a flipped bit (partly open)](a-job-was-made-of-a-flipped-run.md)
- [A key with nanoseconds selected another row](python-key-cut.md)
- [A kill during an overwrite left a hidden copy](store-hidden-copy.md)
- [A large commit choked one door after another](a-large-commit-choked-one-door-after-another.md)
- [A large entry held up a slow link](a-large-entry-holds-up-a-slow-link.md)
- [A large entry on a slow link silenced its leader](a-large-entry-on-a-slow-link-silenced-its-leader.md)
- [A large imported run could not be restored](table-restore-large-run.md)
- [A leader with stuck entries kept its place](a-leader-with-stuck-entries-kept-its-place.md)
- [A leak of leases stopped others in its own table](a-leak-stopped-others-in-its-table.md)
- [A leak of leases under many names stopped every table](a-leak-under-many-names-stopped-every-table.md)
- [A limited credential restored another team's table, and saw its formats](limited-credential-and-backups.md)
- [A listing never got through a slow link](plain-calls-on-a-slow-link.md)
- [A listing that was cut short passed for whole over HTTP/1.0](cut-listing-over-http-1-0.md)
- [A lone replica took a damaged last record for a torn write](lone-log-loses-its-last-record.md)
- [A long read loses its pin after an hour](a-long-read-lost-its-pin.md)
- [A lost disk's acknowledgement still counted](a-lost-disks-acknowledgement-still-counted.md)
- [A lower delete delay took files that were promised at level 1](a-lower-delay-took-files-promised-at-level-1.md)
- [A lower delete delay took the files of a cut-off snapshot](a-lower-delay-took-a-cut-off-snapshots-files.md)
- [A manifest that overlapped an interrupted import ended it](an-overlapping-manifest-ended-an-import.md)
- [A member that an override had forgotten went on under another's id](forgotten-member-shares-an-id.md)
- [A member that caught up filled its disk](catching-up-filled-the-disk.md)
- [A member that missed a recovery counted the seat's old holder](a-member-that-missed-a-recovery-counted-the-old-holder.md)
- [A member that ran with --advertise could not take its place back](member-cannot-take-its-place-back.md)
- [A member without a replica lost a shard after a second override](door-deaf-after-a-second-override.md)
- [A member without shard 0 confirmed records in the wrong store](wrong-store-through-another-member.md)
- [A merge added a Bloom filter that hid rows from DuckDB](parquet-bloom-filter-hides-rows.md)
- [A merge changed a column's Arrow type (partly open)](merge-changed-arrow-types.md)
- [A merge changed far INT96 dates for polars](parquet-int96-units.md)
- [A merge dropped the filter and compression of a run's later file](sstable-later-file-loses-its-filter.md)
- [A merge gave rows an encoding that their reader lacks](parquet-encodings-spread.md)
- [A merge hid dropped rows from the check of a fresh export](merge-hid-dropped-rows-from-an-import.md)
- [A merge kept a count of rows that was false of its output](parquet-row-count-in-metadata.md)
- [A merge left nested categories in two row groups](parquet-nested-categories-in-two-groups.md)
- [A merge made a column of a shared pandas index that had no null](merge-dropped-an-index-without-statistics.md)
- [A merge made a pandas category unreadable](parquet-categories-in-deltas.md)
- [A merge made a polars Categorical unreadable for polars](parquet-polars-categorical.md)
- [A merge rounded integers for pandas, or made floats unreadable](parquet-pandas-types.md)
- [A merge rounded the pandas index of files with one schema](merge-rounded-an-index-of-one-schema.md)
- [A merge spelled out a dictionary of long texts](parquet-long-texts-swell.md)
- [A merge spoilt pandas' indexes and labels](merge-spoilt-pandas-indexes.md)
- [A merge wrote a Bloom filter that hid rows from Pebble](sstable-filter-hides-rows.md)
- [A merge wrote a row group that pyarrow cannot hold](parquet-row-group-too-heavy.md)
- [A migrated cluster moved into the bucket that its rehearsal had used](migration-into-its-rehearsals-bucket.md)
- [A missing backup held its files, and could be neither listed nor deleted](missing-backup-could-not-be-deleted.md)
- [A move did not look for the files of a related cluster's exported table](move-left-a-relatives-exported-table.md)
- [A move from a store that was down looked only for the newest backup](move-from-a-dead-store-left-backups.md)
- [A move in a copy's first second released it](move-in-a-copys-first-second.md)
- [A move of many shards outlasted its fence](move-of-many-shards-outlasted-its-fence.md)
- [A move of the store brought back an export that had ended](move-brought-back-an-export.md)
- [A move of the store left other clusters' exports behind](move-left-exports-behind.md)
- [A move of the store lost a revocation or an export](move-lost-a-revocation.md)
- [A move of the store was accepted without the backups' files](move-left-backups-behind.md)
- [A move straight after `--accept-store` undoes an override's acceptance](a-quick-move-undoes-an-overrides-acceptance.md)
- [A move that was retried left an export in the old store](retried-move-skipped-exports.md)
- [A move was refused for a backup that was made meanwhile](move-refused-for-a-new-backup.md)
- [A new or old data folder lacked the cluster's level](new-folder-lacks-the-level.md)
- [A node without secrets held unfinished requests without limit](open-node-held-unfinished-requests.md)
- [A null among categories sent rows to the partition ""](python-null-partition-among-categories.md)
- [A null in a list of fixed size made its column unreadable](parquet-null-vector.md)
- [A part that ended after its abort stayed for ever](store-part-after-abort.md)
- [A partly copied cluster deleted the original's files](partly-copied-cluster.md)
- [A plain move of the store gave up every missing backup](move-gave-up-missing-backups.md)
- [A process never ended while a daemon thread kept reading](python-daemon-reader-stops-the-exit.md)
- [A process that was forked during a read hung](python-fork-during-a-read.md)
- [A proxy's 404 made sound objects count as missing](proxys-404.md)
- [A purge that was cancelled waited for a whole period](a-cancelled-sinking-waited-a-period.md)
- [A purge with long keys stalled its shard](a-purge-with-long-keys-stalled-its-shard.md)
- [A range of keys cost the square of a file's row groups](python-range-of-keys-quadratic.md)
- [A range that the server cut short was taken for the object's end](capped-ranges.md)
- [A read crashed a shard's only holder](read-panics-lone-holder.md)
- [A read in an exit handler called a sound file corrupt](python-read-in-an-exit-handler.md)
- [A read waited 2 s at a node that had lost its leader](a-read-outwaited-its-lost-leader.md)
- [A refused `--cancel` let the backup expire, and a killed restore could keep one for ever](table-restore-claims.md)
- [A refused export left its table marked, and so stopped its writes](refused-export-stopped-writes.md)
- [A refused move back passed for a return](a-refused-move-back-passed-for-a-return.md)
- [A refused pre-vote cost a whole election timeout](a-refused-pre-vote-cost-an-election-timeout.md)
- [A rehearsal's move back hides its original's later move](a-rehearsals-move-back-hides-its-originals-move.md)
- [A rehearsal's move of the store blocked the real cluster's override](rehearsals-move-blocked-an-override.md)
- [A rehearsed override had three more ways back into the real store](a-rehearsed-override-had-three-more-ways-back.md)
- [A rehearsed override is allowed into its original's new store](a-rehearsed-override-is-allowed-into-its-originals-new-store.md)
- [A rehearsed override was allowed back into the real store, and deleted live files](a-rehearsed-override-was-allowed-back-into-the-real-store.md)
- [A rehearsed override's move blocks the real recovery](a-rehearsed-overrides-move-blocks-the-real-recovery.md)
- [A relative's exported backup held nothing once it lacked a part](exported-backup-lacks-a-part.md)
- [A relative's exported backup held nothing once it went missing](relatives-exported-backup-went-missing.md)
- [A repeated create over HTTP undid a drop](a-repeated-create-over-http-undid-a-drop.md)
- [A repeated init made a lost shard anew, and could not finish an interrupted restore](init-made-a-lost-shard-anew.md)
- [A repeated revocation ended a newer credential of the same name](revocation-hit-a-namesake.md)
- [A replaced machine kept its successor recovering](a-replaced-machine-kept-its-successor-recovering.md)
- [A replacement across the end of an upgrade missed a write](a-replacement-across-an-upgrade-missed-a-write.md)
- [A replacement that was read from a first-release backup lost later rows](guard-from-a-first-release-backup.md)
- [A replica that differed went on answering](a-replica-that-differs-goes-on-answering.md)
- [A replica that was known to be wrong was copied to others (partly open)](an-outvoted-replica-was-copied.md)
- [A replica whose shard time has jumped is never compared (open)](a-replica-whose-time-jumped-is-never-compared.md)
- [A restart replayed a whole purge](a-restart-replayed-a-whole-purge.md)
- [A restore deleted the files of a later backup that was listed as missing](restore-beside-a-later-missing-backup.md)
- [A restore forgot a missing backup](restore-forgot-a-missing-backup.md)
- [A restore from a store that a migrated cluster had left revived a credential](a-store-that-a-copy-left-never-got-its-note.md)
- [A restored cluster could not part from one whose backups were all exported](only-backup-was-exported.md)
- [A resume of retention trusted one fast clock](a-resume-trusted-one-fast-clock.md)
- [A retried `CreateTable` undid a later drop](a-retried-create-undoes-a-drop.md)
- [A rollback could take a drill's export unnoticed](drills-export-unconfirmed.md)
- [A scan's own options turned off the check of pages](python-scan-options-turn-off-checksums.md)
- [A seat that fell back on a census needed both other members](census-in-a-move-needs-both-others.md)
- [A seat that moved during a long read crashed the node, or cut a list short](reads-while-a-seat-moves.md)
- [A seat was granted to a request for another](a-seat-was-granted-to-a-request-for-another.md)
- [A second `import --prefix` hid newer values behind older ones](second-folder-hides-values.md)
- [A shard of one replica was stuck after a move, though no disk was lost](lone-seat-stuck-after-a-move.md)
- [A shard with stalled disks kept idle slots from other shards' jobs](a-stalled-shard-holds-idle-slots.md)
- [A slow link between members never delivered a large message](slow-link-never-delivers.md)
- [A sound GeoParquet file was quarantined beside a column of type NULL](geometry-beside-nulls-was-quarantined.md)
- [A split among the members stranded healthy clients](a-split-among-members-strands-clients.md)
- [A store that is swapped under a request to delete loses the files](store-swapped-under-a-delete.md)
- [A store that the cluster had left undid revocations](a-store-that-was-left-undid-revocations.md)
- [A store's slow clock still stopped a lone member's retention](slow-store-clock-stopped-retention.md)
- [A stuck or starved leader made jobs late](a-stuck-or-starved-leader-made-jobs-late.md)
- [A submitted job reordered equal keys of an append-only table](a-submitted-job-reorders-equal-keys.md)
- [A tab-separated list was read with its tabs in the keys](csv-tabs-in-keys.md)
- [A table made while the store was wrong stopped all backups](first-stamp-in-the-wrong-store.md)
- [A table over its backlog limit could not be restored](table-restore-backlog.md)
- [A table sorted by a UUID could not be read by key](python-uuid-key.md)
- [A table with string views could not be filtered](python-string-views.md)
- [A table's restore claimed its backup in the store that the cluster was leaving](claim-during-a-moves-last-look.md)
- [A table's status said that a busy shard had no leader](status-said-no-leader-of-a-busy-one.md)
- [A test's store lost its port to another test](test-store-loses-its-port.md)
- [A tombstone with no room to sink was rewritten without end](a-sinking-never-stopped.md)
- [A version with no new rows woke no follower](a-version-with-no-rows-woke-no-follower.md)
- [A whole object's SHA256 was never compared](whole-objects-sha-not-compared.md)
- [A wiped member that joined through a replaced machine stayed out](a-wiped-member-joined-through-a-replaced-machine.md)
- [A write committed part-way through an import, and stranded it](a-write-inside-an-import.md)
- [A writer could change a table's version column and types, by naming a JSON key twice](options-with-a-repeated-key.md)
- [A writer heard the verdict of another result](verdicts-of-another-result.md)
- [A writer with a block of tokens passed a table's backlog limit](a-block-passed-the-backlog-limit.md)
- [After a copy of the store, a folder's import could not be repeated](a-copied-folder-refused-its-own-import.md)
- [After a cut connection, Python took another file's footer](python-cut-answer.md)
- [After a merge, pandas read intervals in rows that had none](parquet-invented-intervals.md)
- [After a rehearsed override, a Python snapshot took 11 s while the store hung](listing-waited-for-a-hung-store.md)
- [After an override, a move back from a dead store is refused](a-failback-after-an-override-is-refused.md)
- [After one start on a wrong folder, the right disk was refused for good](right-disk-condemned.md)
- [All that showed an export lay in the backup's own folder](export-known-only-in-its-backup.md)
- [An append committed files that no worker could merge](python-appends-that-cannot-merge.md)
- [An append cut the times in a pandas column of objects](python-times-as-objects-cut.md)
- [An append dropped an index that shared a column's name](python-index-dropped.md)
- [An append made up values for a required struct or list](python-null-in-a-required-group.md)
- [An earlier release was said to hold the files of a missing backup](old-cluster-said-to-hold-files.md)
- [An entry that cannot be applied would stop every replica](an-entry-that-cannot-be-applied.md)
- [An error had other words in place of an address](an-error-named-no-address.md)
- [An error inside a PUT's 200 was taken for success](error-inside-a-200.md)
- [An expired export that went in part freed its files](expired-export-that-went-in-part.md)
- [An expiry that is interrupted in a full store is not finished](expiry-interrupted-in-a-full-store.md)
- [An export during a move's last look stayed in the old store](export-during-a-moves-last-look.md)
- [An export from a backup carried a running retention](exported-backup-keeps-an-old-retention.md)
- [An export from a backup succeeded although its cluster could not know of it](export-unconfirmed.md)
- [An export from a rehearsed override held no files](export-from-a-rehearsal.md)
- [An export or a revocation was recorded in the wrong store, or not at all](record-in-the-wrong-store.md)
- [An export that an override forgot freed its files when it went missing](forgotten-export-went-missing.md)
- [An export with `--cluster-gone` did not wait for the restored cluster](export-beside-a-gone-cluster-asked-no-heir.md)
- [An export with `--cluster-gone` succeeded though the restored cluster was silent](export-beside-a-gone-cluster-ignored-silence.md)
- [An exported backup past the count freed its files as soon as it went missing](claimed-backup-past-the-count.md)
- [An exported table confirmed the removal of cells and files](exported-table-took-drops.md)
- [An exported table took writes just after a restore or an override](exported-table-written-after-a-restore.md)
- [An image of a stopped cluster deleted its files](image-of-a-stopped-cluster.md)
- [An import took Parquet files that were out of order](parquet-import-out-of-order.md)
- [An import took an sstable with deletes into an append-only table](import-deletes-into-append-only.md)
- [An ingest into a dropped table declared its columns in the new one](columns-declared-in-a-successor.md)
- [An interrupted import left tables that were empty and open](interrupted-import-left-open-empty-tables.md)
- [An interrupted init could not be finished once a founder had lost its disk](init-stuck-after-a-founder-lost-its-disk.md)
- [An old Python writer repeated an append for ever](an-old-python-writer-repeated-an-append-for-ever.md)
- [An old data folder passed for a sound one](old-folder-forgotten.md)
- [An old drill's missing backup held nothing](old-drills-missing-backup-held-nothing.md)
- [An older export ended an interrupted import](an-older-export-ended-an-import.md)
- [An open HTTP call of a revoked credential ended with 499](revoked-http-call-ends-with-499.md)
- [An outvoted replica served again once a sound member stopped](a-tie-overturned-a-verdict.md)
- [An overridden cluster was told to export from a backup, which cannot work](overridden-cluster-was-sent-to-a-backup.md)
- [An overridden shard went back to the old store for a moment](override-used-the-old-store-for-a-moment.md)
- [An override from a disk that missed a move went back to the old store](override-went-back-to-the-old-store.md)
- [An override of a copy that has run takes no writes](override-of-a-running-copy-takes-no-writes.md)
- [An override on a copy deleted the original's files](override-on-a-copy.md)
- [An override was barely checked on a member without shard 0](override-unchecked-without-shard-0.md)
- [An override's note passed for a copy's](an-overrides-note-passed-for-a-copys.md)
- [An unrelated cluster's old export stopped a table's deleting, and its writes after a restore](old-strangers-export.md)
- [An upload hid the columns of imported files](parquet-upload-hides-columns.md)
- [Another address of the same store released a copy of the cluster](move-released-a-copy.md)
- [Another import ended an interrupted one](another-import-ended-an-interrupted-one.md)
- [Another manifest ended an import of which only the sequences had come](import-ended-after-its-sequences.md)
- [At level 1 a copy that loaded a snapshot took its original's acceptance](level-1-copy-forgot-its-cold-start.md)
- [At level 1, a resent duplicate was late](a-resent-duplicate-was-late-at-level-1.md)
- [Behind a gateway that shortens ranges, Python read wrong values](python-short-ranges.md)
- [Behind a proxy, `tamp store` skipped the read-back](store-skips-the-read-back.md)
- [Broken workers were still believed at first, and whenever they named a file](broken-workers-were-believed-too-soon.md)
- [Calls that had ended still counted against their connection](ended-calls-counted-against-a-connection.md)
- [Clients that followed one restore never followed a second](a-second-restore-lost-its-workers.md)
- [Clients' leases could leave jobs none](clients-leases-left-jobs-none.md)
- [Copies queued behind a frozen donor](copies-queued-behind-a-frozen-donor.md)
- [Damage to an idle table was never compared](an-idle-tables-damage-was-never-compared.md)
- [Damage to an imported file that was uploaded in parts went unseen](import-uploaded-in-parts-is-never-checked.md)
- [DataFusion could not filter a merge's outputs](parquet-index-booleans.md)
- [Deleted rows outlasted the purge period where no merge could reach the oldest run](deleted-rows-beyond-a-purges-reach.md)
- [DuckDB's null array of fixed size made a table unreadable](parquet-null-array-of-duckdb.md)
- [DuckDB's own filters lost rows of the view](duckdb-filters-lose-rows.md)
- [Each change of leader began a quarantine's ten minutes anew](failovers-put-off-a-quarantine.md)
- [Eight scans with a filter on floats hung](python-filters-on-floats-deadlock.md)
- [Ending an export removed an unrelated cluster's record](ending-an-export-of-a-stranger.md)
- [False bounds in polars' files hid rows from Python](parquet-false-bounds.md)
- [Files ended far below a small target size](sstable-small-target.md)
- [Files were committed to a store that had moved](commits-to-a-store-that-moved.md)
- [Four frozen senders held up their credential's HTTP calls](frozen-senders-held-up-http-calls.md)
- [Four seeds that failed the chain's checks](four-seeds-of-the-chain.md)
- [Imported full runs of an append-only table stayed unmerged](imported-full-runs-stayed-unmerged.md)
- [In a full store, a backup that lost its parts freed its files](parts-lost-in-a-full-store.md)
- [Init made an earlier release's lost shard anew, and never ended among two releases](init-beside-an-earlier-release.md)
- [Inputs were deleted behind a damaged output that declared no checksum](output-without-a-checksum.md)
- [Inputs were deleted behind a large output that had rotted](large-output-rots-behind-its-checksum.md)
- [Jobs started seconds late after a change of leader in a large shard](late-starts-after-a-change-of-leader.md)
- [Large polls made a healthy member look down, and could fill memory](large-polls.md)
- [Large rows made sstables that Tamp could not read](sstable-block-too-large.md)
- [Large values that small ones overwrite stay (partly open)](merging-that-does-not-settle.md)
- [Leases ran out while the session was silent](renewals-behind-a-silent-session.md)
- [Lost leases made jobs wait](lost-leases-made-jobs-wait.md)
- [No leader lasted over long round trips](no-leader-over-long-round-trips.md)
- [Old nodes refused the new Python `replace`](old-nodes-refused-the-new-python-replace.md)
- [One client's released blocks stopped every table's ingests](released-blocks-fill-memory.md)
- [One dead link let a newcomer evict a running member](one-dead-link-let-a-newcomer-evict-a-member.md)
- [One flipped bit in a page's header gave wrong rows](parquet-damaged-page-header.md)
- [One flipped bit made a read by key give a wrong value](sstable-footer-version.md)
- [One frozen worker hung `tamp store` for everybody](store-hangs-behind-frozen-senders.md)
- [One log entry that was too large stopped its shard](an-entry-too-large-stops-its-shard.md)
- [One long name kept `tamp store` from starting again](store-long-name.md)
- [One malformed part failed a whole flush](python-one-part-sinks-a-flush.md)
- [One unreadable backup of an unrelated cluster stopped all deleting](strangers-unreadable-backup.md)
- [Only notes in the stores said that a rehearsal had moved](copys-move-was-known-only-to-stores.md)
- [Parts of a large merge, its cancelling, and wide replacements stalled a shard](small-commands-that-stall-a-shard.md)
- [Trying the needs of wide replacements wedged a shard](tries-of-wide-replacements-wedged-a-shard.md)
- [Past 1,000 unfinished uploads, none was ever aborted](store-pages-of-uploads.md)
- [Pebble refused every file of an append-only table](sstable-append-only-sequence.md)
- [Python called a sound file damaged](python-wrong-total-of-rows.md)
- [Python confirmed a spent stream as an empty batch](python-spent-stream.md)
- [Python could not read DuckDB's version 2 files](python-wide-deltas.md)
- [Python missed damage that came after its check of a file](python-damage-after-the-check.md)
- [Python missed damage when it could not use the store's checksum (partly open)](python-stores-checksum-out-of-reach.md)
- [Python needed an imported file's size in `TMPDIR` and in memory](python-imported-file-needs-its-size-in-tmpdir.md)
- [Python opened no table once the main thread had ended](python-pool-closed-with-the-main-thread.md)
- [Python read a sealed file one request at a time](python-sealed-file-one-request-at-a-time.md)
- [Python's count of a newest-wins table was too high](python-count-of-overwritten-rows.md)
- [Python's relay and its program disturbed each other](python-relay-and-its-program.md)
- [Python's relay did not start, and polars hung (partly open)](python-relay-did-not-start.md)
- [Python's relay read with other keys than its program, and kept old connections](python-relay-read-with-other-keys.md)
- [Python's scans ignore a filesystem's retry strategy (open)](python-relay-drops-a-retry-strategy.md)
- [Quick failovers kept a dead worker's lease alive](quick-failovers-keep-a-dead-lease.md)
- [Raising `--lease` made healthy ingests late](a-longer-lease-makes-ingests-late.md)
- [Range deletions that no property counts were passed over](sstable-uncounted-range-deletions.md)
- [Readers saw part of an import](readers-saw-part-of-an-import.md)
- [Renewed keys did not reach encrypted appends](python-encrypted-appends-keep-old-keys.md)
- [Retention believed a clock that ran fast](fast-clock-drops-live-windows.md)
- [RocksDB could not open what a merge made of its files](rocksdb-cannot-open-outputs.md)
- [Settings were missing or old, depending on the member that answered](settings-through-any-member.md)
- [Several broken workers had sound runs quarantined](broken-workers-quarantined-sound-runs.md)
- [Several lost shards stopped a Go client's calls to healthy ones](several-lost-shards-stop-a-client.md)
- [Short leases slowed a Go client's clock](short-leases-slowed-a-clients-clock.md)
- [Six of the checker's and the simulator's excuses were too wide](checker-excuses-that-were-too-wide.md)
- [Small commits were refused with 429 if they came in chunks](chunked-commits-refused.md)
- [Some backups that an override forgot never expired](forgotten-backups-beyond-the-count.md)
- [Sound files with the first layout of seal were called damaged](parquet-first-seal-refused.md)
- [Spaces in CSV joined or dropped rows](csv-spaces.md)
- [Starved nodes delayed results](starved-nodes-delay-results.md)
- [Status missed a dead link between followers](status-missed-a-dead-link-between-followers.md)
- [Status said nothing of a wrong clock](status-silent-on-a-wrong-clock.md)
- [The Go client dropped parts of listings](listings-that-dropped-parts.md)
- [The balancer took Go's collector for a shortage of CPU](balancer-flaps-beside-a-large-heap.md)
- [The balancer undid a starved leader's handover](balancer-undid-a-starved-handover.md)
- [The checker and the simulator excused more than the promises do](checks-that-excused-too-much.md)
- [The checker calls a start late behind an attempt that nobody heard of](the-checker-misses-an-attempt-that-nobody-heard-of.md)
- [The checker forgot that runs do not age while their shard is down](checker-forgot-that-ageing-stops.md)
- [The checker missed the removal of a file that had moved](checker-missed-the-removal-of-a-moved-file.md)
- [The checker wanted a new version for an erasure of nothing](checker-wanted-a-version-for-erasing-nothing.md)
- [The collector deleted on a check that was as old as its longest read](deleting-on-an-old-check.md)
- [The collector deleted the only copy of rows behind two missing outputs](only-copy-behind-two-missing-outputs.md)
- [The digest left out much of the state](the-digest-left-out-much-of-the-state.md)
- [The example engine confirmed a row that made its table unreadable](example-engine-long-row.md)
- [The export of a drill's own backup waited only for the drill](drills-backup-export-unconfirmed.md)
- [The fresh manifest of a two-step move was refused](a-fresh-manifest-refused-for-its-sequences.md)
- [The last step of a restore advised deleting an exported backup](advice-freed-an-exported-backup.md)
- [The manual's pipe for corrections erased rows when one of its programs failed](pipe-replaces-a-cell-with-part-of-it.md)
- [The migration dropped the end of a damaged old log in silence](migration-drops-a-damaged-tail.md)
- [The only replica was set aside for a damaged member file](lone-replica-set-aside.md)
- [The replicas of a quiet shard were compared after minutes, or never](quiet-shards-were-not-compared.md)
- [The roll-up example made rows expire up to 23 hours early](rolled-up-rows-expire-early.md)
- [The simulator took a cell for settled while its only cutter was busy](three-full-runs-seem-settled.md)
- [The simulator took an export's note for a stamp](simulator-took-an-exports-note-for-a-stamp.md)
- [The store's replay could drop a confirmed put](store-replay-order.md)
- [Three late starts that no safe fix bounds](starts-that-no-safe-fix-bounds.md)
- [Timers that were already due crashed the race detector](due-timers-crash-the-race-detector.md)
- [Two bad requests were carried out](bad-requests-carried-out.md)
- [Two guards of the old store were lost with their tests](two-guards-lost-with-their-tests.md)
- [Two imports into one table shared one guard](two-imports-shared-one-guard.md)
- [What no store knows (no design can fix it)](what-no-store-knows.md)
- [What an override forgot was never deleted](garbage-that-an-override-forgot.md)
- [With TLS, members never connected over long round trips](tls-never-connected-over-long-round-trips.md)
- [With one replica, a seat moved onto a folder that was known to be old](a-lone-seat-moved-onto-an-old-copy.md)
- [Workers with a credential for some tables were lost when the members changed](limited-credential-learns-no-addresses.md)
- [Writers failed during a move of the store](writers-failed-during-a-move-of-the-store.md)
- [`--allow-missing` turned a copy loose in its original's store](allow-missing-turned-a-copy-loose.md)
- [`--also-gone` wanted the backup's own cluster named too](also-gone-wanted-the-backups-own-cluster-too.md)
- [`BeginIngest` denied a table that had just been made](a-refusal-older-than-its-call.md)
- [`CancelJob` claimed a job that may have committed](a-cancel-claimed-a-job-that-committed.md)
- [`credential resume --all` failed with "the name is taken"](resume-all-failed-at-a-revocation.md)
- [`duckdb()` cut nanoseconds](duckdb-nanoseconds.md)
- [`duckdb()` leaked its connection, and a thread for each core](duckdb-view-leaks.md)
- [`import --undo --prefix` dropped other folders' imports too](undo-of-one-folder.md)
- [`ok-to-stop` counted a link that had never connected](ok-to-stop-counted-a-link-that-never-connected.md)
- [`parquet.Upload` committed a file that changed after its check](parquet-upload-of-a-changing-file.md)
- [`remove-file` brought back a superseded value without `--force`](remove-file-with-a-version-column.md)
- [`replace-file` took a Parquet copy with other values](replace-file-changes-values.md)
- [`replace-file` took a copy with equal keys in another order](replace-file-reorders-equal-keys.md)
- [`replace` of an empty cell wrote elsewhere](python-replace-of-an-empty-cell.md)
- [`table restore` forgot producers whose names begin with "restore "](table-restore-forgets-producers.md)
- [`table restore` restored nothing, and said that it had](table-restore-claims-success.md)
- [`tamp credential resume` went by the other shards' copies](resume-went-by-the-copies.md)
- [`tamp import` died of SIGSEGV on a sound file of RocksDB](rocksdb-hash-index.md)
- [`tamp import` took a file of RocksDB with blob values](rocksdb-blob-values.md)
- [`tamp put --replace` could not erase a Parquet table's cells](parquet-cells-could-not-be-erased.md)
- [`tamp put --replace` moved rows that named no cell to window 0](replace-moved-rows-to-window-zero.md)
- [`tamp put` committed a file that changed during its upload](file-changes-during-upload.md)
- [`tamp put` held its whole input in memory if rows were large](put-holds-large-rows.md)
- [`tamp scan --key` found nothing for a key as it was printed](parquet-binary-key.md)
- [`tamp scan --limit` printed a damaged value and succeeded](scan-with-a-limit-skipped-the-checksum.md)
- [`tamp scan` ignored the store's checksum](scan-ignores-the-stores-checksum.md)
- [`tamp scan` printed the time 24:00:00 as 00:00:00](scan-end-of-day.md)
- [`tamp store` confirmed a cut part, and padded it with zeros](store-padded-a-cut-part.md)
- [`tamp store` read a whole folder for each page of a listing](tamp-store-read-a-folder-for-each-page.md)
- [`tamp store` stored a cut upload as a whole object](store-keeps-a-cut-upload.md)
- [`tamp store` took keys that it never listed, and read `a//b` as `a/b`](store-odd-keys.md)
- [`tamp worker --memory` did not bound a merge of large rows](worker-memory-and-large-rows.md)
- [geopandas could not read a merge of files whose geometries were all missing](merge-of-null-geometries-was-unreadable.md)
- [polars hung on a stream of a snapshot](python-polars-hangs-on-a-stream.md)
- [What the last independent checks found, and what is left untraced](the-last-checks.md)
- [A cancel dropped a table whose restore had ended](a-cancel-dropped-a-restored-table.md)
- [A child's death left no trace](a-childs-death-left-no-trace.md)
- [A deletion by key left its value in a dictionary](a-deletion-by-key-left-a-category.md)
- [A deletion's time of erasure ignored an earlier load](a-deletion-ignored-an-earlier-load.md)
- [A deletion waited for a quarantined run that shared no key with it](a-deletion-waited-for-an-unrelated-quarantine.md)
- [A flaky store got sound files quarantined](a-flaky-store-quarantined-sound-files.md)
- [A format that needs its options never deleted rows](a-format-with-options-never-deleted-rows.md)
- [A full store did not start after a power cut](a-full-store-did-not-start.md)
- [After a cold start, a job's result waited for another's ingest](a-jobs-result-waited-for-an-ingest.md)
- [A late `drop_columns` erased a successor's column](a-late-drop-of-columns-reached-a-successor.md)
- [A listing told a producer's sequence that was still in doubt](a-listing-told-a-sequence-in-doubt.md)
- [A cluster that had lost its store called a committed write late](a-lost-cluster-disowned-a-commit.md)
- [A member that could not reach the store kept leading](a-member-without-the-store-kept-leading.md)
- [A quarantined run hid the warning of failing jobs](a-quarantine-hid-failing-jobs.md)
- [A range that started inside an undeclared week lost rows (partly open)](a-range-inside-an-undeclared-week.md)
- [A recovery left the shards' ledgers of imported paths at odds](a-recovery-left-the-ledgers-at-odds.md)
- [A refused export marked its other tables](a-refused-export-marked-other-tables.md)
- [A removal that was taken back was called done](a-removal-that-was-taken-back-was-done.md)
- [A repair took a copy of another type](a-repair-took-a-copy-of-another-type.md)
- [A replay after a dropped column was told to take a new sequence](a-replay-after-a-dropped-column-doubled-rows.md)
- [A restore misses a deletion of level 3](a-restore-misses-a-deletion-of-level-3.md)
- [A restore ran on the default settings](a-restore-ran-on-default-settings.md)
- [A restore went on from a bad reading](a-restore-went-on-from-a-bad-reading.md)
- [A restored table lost the length of its windows](a-restored-table-lost-its-window-length.md)
- [A salvage ignored the removals of rows around its writes](a-salvage-ignored-removals-of-rows.md)
- [A salvage ignores a drop that found no files](a-salvage-ignores-a-drop-that-found-no-files.md)
- [A salvage shut out a lost import](a-salvage-shut-out-a-lost-import.md)
- [A salvage missed what followed its takeover](a-salvage-missed-what-followed-the-takeover.md)
- [A new table skipped two checks of its columns](a-new-table-skipped-two-checks.md)
- [A long deletion passed for the repeat of another](a-long-deletion-passed-for-a-repeat.md)
- [A moved store kept erased rows](a-moved-store-kept-erased-rows.md)
- [A stalled restore freed a later one's backup](a-stalled-restore-freed-a-backup.md)
- [A writer shut out a lost import (partly open)](a-writer-shut-out-a-lost-import.md)
- [Bare calls skipped checks that keep files](checks-that-only-the-program-made.md)
- [A second import left retention off](a-second-import-left-retention-off.md)
- [A filtered follower took the changes for the whole table](a-sign-of-life-passed-for-a-listings-head.md)
- [A committed append was reported as failed](a-status-passed-for-a-refusal.md)
- [A store's outage filled a small node](a-stores-outage-filled-a-small-node.md)
- [A table's restore hid damage](a-table-restore-hid-damage.md)
- [A version recurred with other contents after a recovery](a-version-recurred-after-a-recovery.md)
- [The end of a warning was cut at its comma](a-warnings-end-was-cut-at-its-comma.md)
- [A verdict was forgotten before its writer could hear it](a-withheld-verdict-was-forgotten.md)
- [A worker that gave no hash could merge the wrong file](a-worker-that-gives-no-hash.md)
- [A range that started inside a window left rows out](a-range-inside-a-window-left-rows-out.md)
- [A half-written correction erased rows](a-half-written-correction-erased-rows.md)
- [A refused deletion deleted its rows](a-refused-deletion-deleted-its-rows.md)
- [A refused write left its columns](a-refused-write-left-its-columns.md)
- [A write in flight escaped the check of publishing](a-write-in-flight-escaped-publishing.md)
- [Two advised commands were refused](advised-commands-were-refused.md)
- [An append-only file's oldest row won in a newest-wins table](an-append-only-files-oldest-row-won.md)
- [An erased value stayed in the dictionaries of stored files](an-erased-value-stayed-in-stored-dictionaries.md)
- [An import brought back a dropped column](an-import-brought-back-a-dropped-column.md)
- [An import hid a new file's column that had a dropped name](an-import-hid-a-new-files-column.md)
- [An import hid newer rows of a joined window](an-import-hid-rows-of-a-joined-window.md)
- [An import overwrote folded sums](an-import-overwrote-folded-sums.md)
- [An import went on in a restored cluster, or in another store](an-import-went-on-in-a-restored-cluster.md)
- [An importer deleted the files of a later clone](an-importer-deleted-a-later-clones-files.md)
- [An outage of the store was told as ended](an-outage-was-told-as-ended.md)
- [An override raced a member that was still starting](an-override-raced-a-starting-member.md)
- [An unchecked import left wider types undeclared](an-unchecked-import-left-types-undeclared.md)
- [append changed more kinds of values](append-changed-more-kinds-of-values.md)
- [Backups took parts from after a restore](backups-across-a-restore.md)
- [A column that its writer had dropped and added again showed its old values](column-added-again-under-a-new-id.md)
- [One deeply nested request took gigabytes](deeply-nested-requests.md)
- [A dict of polars Series was refused](dict-of-polars-series-was-refused.md)
- [Downsampling folded rows that were younger than its age](downsampling-by-an-earlier-age.md)
- [Earlier programs undid dropped columns and deletions](earlier-programs-undid-drops-and-deletions.md)
- [An early release's import could offer another cluster's files for deletion](early-imports-had-no-borrowed-mark.md)
- [Ending one clone emptied another](ending-one-clone-emptied-another.md)
- [Erasure and restores ignored where a table came from](erasure-ignored-where-a-table-came-from.md)
- [A filter failed on a column that had been half floats](filter-on-a-widened-half-float.md)
- [A fold summed finite doubles to infinity](fold-of-huge-doubles.md)
- [A fold of large nested columns failed, and a sound file was quarantined](fold-of-several-files.md)
- [Followers kept a dropped column, missed a file or skipped a version](followers-slept-through-changes-of-columns.md)
- [Garbage waited for a link that never came](garbage-waited-for-a-link-that-never-came.md)
- [Giving up commits ended a clone's hold](giving-up-commits-ended-a-clones-hold.md)
- [Giving up forgot sound writes that it never named](giving-up-forgot-sound-writes.md)
- [iceberg-go 0.7 skipped half-null row groups, and the refusal said how to get round it](half-null-row-groups.md)
- [Held files waited minutes after the mend](held-files-waited-minutes-after-the-mend.md)
- [Over HTTP, waiting polls held up commits](http-polls-held-up-commits.md)
- [Appends of long texts passed the catalog's memory](iceberg-appends-passed-their-memory.md)
- [A longer `--iceberg-keep` lost a load's manifests](iceberg-longer-keep-lost-manifests.md)
- [A plan echoed a null that pyiceberg cannot read](iceberg-plan-echoed-a-null.md)
- [A planned count ignored its filter](iceberg-planned-count-ignored-its-filter.md)
- [Engines filtered a required field of a null struct wrongly](iceberg-required-field-of-a-null-struct.md)
- [A scoped credential listed a backup through a plan](iceberg-scoped-credential-planned-a-backup.md)
- [Two creations at once both added their rows](iceberg-two-creations-both-added-rows.md)
- [Two upserts that matched no row inserted twice](iceberg-upserts-insert-twice.md)
- [isin took a frame's labels](isin-took-a-frames-labels.md)
- [Three ways in which a job waited beside idle workers](jobs-that-waited-for-a-worker-who-never-came.md)
- [A deletion took rows that its author had not named](literals-that-meant-other-rows.md)
- [Two stores' refusals were misread](two-stores-refusals-were-misread.md)
- [MinIO's restart hides abandoned uploads (open)](minio-restart-hides-abandoned-uploads.md)
- [Moves forgot files that were in no table](moves-forgot-files-in-no-table.md)
- [New keys were not read when the embedded store refused the old](new-store-keys-were-not-read.md)
- [A NumPy time in steps deleted other rows](numpy-time-in-steps-deleted-other-rows.md)
- [Old disks answered before they had looked at the store](old-disks-answered-before-they-looked.md)
- [One command cost as much as a whole table](one-command-cost-a-whole-table.md)
- [One huge run set the size of every slab](one-huge-run-sized-every-slab.md)
- [One piece that rotted spoiled every backup](one-piece-spoiled-every-backup.md)
- [Only the end of a certificate's leaf was checked](only-a-leafs-end-was-checked.md)
- [Other rows passed for a duplicate (partly open)](other-rows-passed-for-a-duplicate.md)
- [Past times at the ends of the log](past-times-at-the-ends-of-the-log.md)
- [A published table takes the last release's writer](published-table-takes-the-last-releases-writer.md)
- [One put, name or path made a published table unreadable](published-tables-that-engines-could-not-read.md)
- [An append of over 2 GiB of text was refused in either type](python-append-of-over-2-gib.md)
- [An append put every cell's categories in each file](python-categories-of-other-cells.md)
- [A union that failed leaked its pins](python-failed-union-leaked-pins.md)
- [One lost shard, or many files, failed a whole flush](python-flush-failed-whole.md)
- [A flush of a generator stored its last part's values everywhere](python-flush-of-refilled-frames.md)
- [Python filtered INT96 times after cutting them, and a correction stored the cut ones](python-int96-nanoseconds.md)
- [A long filter looked like an outage](python-long-filter-looked-like-an-outage.md)
- [A struct's new field broke the lists of nulls beside it](python-nested-nulls-miscast.md)
- [Python's min_key returned null keys](python-null-keys-in-a-range.md)
- [A refused write still added and widened columns](python-refused-write-changes-the-schema.md)
- [Python refused the rows that it had just read](python-rows-not-written-back.md)
- [Python stored and returned other rows' matrices](python-sliced-matrices.md)
- [An append stored what another library's export had changed](python-values-changed-by-their-export.md)
- [Recoveries ignored an unfinished move or restore](recoveries-ignored-unfinished-work.md)
- [`remove-file` missed the inputs that a rollback had brought back](remove-file-missed-inputs-that-a-rollback-brought-back.md)
- [Removing earlier uploads broke an engine's load](removing-uploads-broke-an-engines-load.md)
- [Removing uploads was not in the log of changes](removing-uploads-was-not-logged.md)
- [Replicas that could not be rebuilt](replicas-that-could-not-be-rebuilt.md)
- [Turning retention off forgets the length of windows](retention-off-forgets-the-window-length.md)
- [After a cold start, shards saved nothing for up to a minute](shards-waited-for-shard-zero.md)
- [Slow readers and waiting calls took what others needed](slow-readers-and-waiting-calls.md)
- [Checks that give way to the others timed out on a loaded machine](starved-checks-timed-out.md)
- [A takeover kept the loser's settings, and raised the level](takeovers-settings-and-level.md)
- [The first release's export was refused](the-first-releases-export-was-refused.md)
- [The last copy of rows was deleted when a backup expired](the-last-copy-was-deleted-when-a-backup-expired.md)
- [The root's secret passed for a reader's](the-roots-secret-passed-for-a-reader.md)
- [Some throttling was not waited out](throttling-known-by-exact-words.md)
- [Tight, slow and damaged disks stopped more than they had to](tight-slow-and-damaged-disks.md)
- [Two imports at once by an early release could double or hide rows](two-imports-by-an-early-release.md)
- [Two clean restarts destroyed the catalog](two-restarts-destroyed-the-catalog.md)
- [A UUID key missed its text in bytes](uuid-key-missed-its-text-in-bytes.md)
- [Writers took text that was not UTF-8, and decimals of too many digits](values-outside-their-type.md)
- [Members waited for good on a replica that differed](waiting-on-a-replica-that-differs.md)
- [Wide files' footers pass a worker's memory](wide-footers-pass-a-workers-memory.md)
- [A zoned INT96 column refused times in its own zone](zoned-int96-refused-its-own-zone.md)
- [A listing that had begun stayed with a hung disk](a-begun-listing-stayed-with-a-hung-disk.md)
- [A busy store could not be left](a-busy-store-could-not-be-left.md)
- [A Go client kept its tokens across a power cut](a-client-kept-its-tokens-across-a-power-cut.md)
- [A copy under another root passed its check](a-copy-under-another-root-passed-its-check.md)
- [A dead node hid what a live one had said](a-dead-node-hid-what-a-live-one-said.md)
- [A fresh export that only lent its files was not heard](a-fresh-export-lent-files-unheard.md)
- [A full or damaged disk ended the process](a-full-or-damaged-disk-ended-the-process.md)
- [A fuzzer of Parquet tables failed once, with no message (not traced)](a-fuzzers-one-failure.md)
- [A job's repeated result waited for an ingest's link](a-jobs-repeat-waited-for-an-ingests-link.md)
- [A long outage of the store left no way to rebuild](a-long-outage-left-no-way-to-rebuild.md)
- [A look chased its own links](a-look-chased-its-own-links.md)
- [A plain value passed for a Parquet key](a-plain-value-passed-for-a-parquet-key.md)
- [A posted listing ignored its body's table](a-posted-listing-ignored-its-bodys-table.md)
- [A proxy's gRPC status ended calls and workers](a-proxys-grpc-status-ended-calls.md)
- [A recovery went ahead beside a cluster that was cut off from its store](a-recovery-beside-a-cluster-that-was-cut-off.md)
- [A members' key that was replaced kept its connections](a-replaced-members-key-kept-its-connections.md)
- [A seed of the simulator did not replay](a-seed-did-not-replay.md)
- [A sweep outran a test's rival](a-sweep-outran-a-tests-rival.md)
- [A test of exports held the wrong link](a-test-held-the-wrong-link.md)
- [A test of shares counted jobs, where Tamp shares time](a-test-of-shares-counted-jobs.md)
- [A table's view replaced one whose name differed in case](a-view-replaced-one-of-another-case.md)
- [An interrupted override could not be repeated](an-interrupted-override-could-not-be-repeated.md)
- [Commits reached a working store late](commits-that-reached-the-store-late.md)
- [Ending one export of a backup ended another](ending-one-export-ended-another.md)
- [A planned scan failed after a recovery](iceberg-plan-failed-after-a-recovery.md)
- [An engine's refused append kept its new column](iceberg-refused-append-kept-its-column.md)
- [The late repeat of a new column was told that it had failed](iceberg-repeat-of-a-new-column-was-refused.md)
- [Parquet files that were joined end to end lost rows](joined-parquet-files-lost-rows.md)
- [Longer windows made folded rows pass for new ones](longer-windows-made-folded-rows-young.md)
- [Memory that no limit counted](memory-that-no-limit-counted.md)
- [A negative number passed for the replay of an unsigned one (partly open)](minus-one-passed-for-an-unsigned-number.md)
- [A series of partitions was paired with a sorted frame's rows by place](partitions-were-paired-by-place.md)
- [pyiceberg's `!=` passed files that lack the column](pyicebergs-not-equal-passes-missing-columns.md)
- [A repair overwrote a sound file, and a restore passed a damaged one](repairs-and-restores-trusted-a-checksum.md)
- [Retries filled a leader that awaited its first look](retries-filled-a-leader-before-its-first-look.md)
- [A takeover in another store forgot the uploads of a salvage](takeovers-forgot-the-uploads-of-a-salvage.md)
- [The dashboard showed failures as progress, and dead workers as busy](the-dashboard-misled.md)
- [Tidying undid a deletion's cuts, so it never ended (fixed)](tidying-undid-a-deletions-cuts.md)
- [Three commands forgot what another cluster may have done](what-another-cluster-did-to-a-table.md)
- [A salvage takes another table's drop for its own](a-salvage-takes-another-tables-drop-for-its-own.md)
- [A backlog of garbage queued the same heirs again and again](a-backlog-of-garbage-queued-the-same-heirs.md)
- [A backup was judged in a store that had been left](a-backup-was-judged-in-the-old-store.md)
- [A repair in a clone overwrote its parent's file](a-clones-repair-overwrote-its-parents-file.md)
- [A file that came back got no stand-in](a-file-that-came-back-got-no-stand-in.md)
- [A union that was made by hand forgot a long filter](a-hand-made-union-forgot-a-long-filter.md)
- [A cluster that was paused or stopped answered before it had looked](a-paused-cluster-answered-before-it-looked.md)
- [A pressed table lost its timer for quiet](a-pressed-table-lost-its-timer-for-quiet.md)
- [A release of imported files made a deletion "erased" too soon](a-release-made-a-deletion-erased.md)
- [A deletion or a drop from inside a window left its rows](a-removal-from-inside-a-window-left-rows.md)
- [A table's restore missed a deletion that was made while it copied](a-restore-missed-a-deletion-during-its-copy.md)
- [A table that a restore brought back passed for an earlier one](a-revived-table-passed-for-an-earlier-one.md)
- [A salvage said nothing of the changes that were no ingests](a-salvage-said-nothing-of-lost-changes.md)
- [A short disk, or a copy, lost the log that the store lacked](a-short-disk-or-a-copy-lost-the-unshipped-log.md)
- [A takeover missed the files of its last moment](a-takeover-missed-the-files-of-its-last-moment.md)
- [A takeover, a salvage, an override and an init were reported as not done](a-takeover-was-reported-as-needless.md)
- [A test answered only the door that its client had left](a-test-answered-only-the-door-that-its-client-had-left.md)
- [A trimmed chain stopped a rebuild](a-trimmed-chain-stopped-a-rebuild.md)
- [A worker killed a process group by a stale id](a-worker-killed-a-group-by-a-stale-id.md)
- [An import took decimals that filters miss](an-import-took-decimals-that-filters-miss.md)
- [A retry after the verdict memory does not learn its outcome (open)](an-old-retry-does-not-learn-its-outcome.md)
- [The undo of an import discarded an open deletion](an-undo-discarded-a-deletion.md)
- [A deletion was "erased" across a copy that level 3 had forgotten](erased-across-a-forgotten-copy.md)
- [Giving up commits undid revocations and exports that the store still had](giving-up-commits-undid-revocations.md)
- [Giving up took writes that only waited for others](giving-up-took-writes-that-only-waited.md)
- [An engine's append that no commit could hold was called unknown, and kept its column](iceberg-append-too-large-was-called-unknown.md)
- [A file's bounds hid floats of 32 bits from pyiceberg](iceberg-bounds-hid-floats.md)
- [A creation's later partitions and order were acknowledged and ignored](iceberg-creation-ignored-its-later-layout.md)
- [Engines could not append to a column named like `user-id`](iceberg-respelled-names-were-refused.md)
- [Old disks refused a good credential for good](old-disks-refused-a-good-credential.md)
- [A page's header took a gigabyte](parquet-page-header-took-a-gigabyte.md)
- [Removing uploads deleted objects that only looked like one](removing-uploads-went-by-names.md)
- [The simulator compared two forms of one snapshot](the-simulator-compared-two-forms-of-one-snapshot.md)
- [The simulator looked for erased files in a store that was lost](the-simulator-looked-for-erased-files-in-a-lost-store.md)
- [A split stranded a grant](a-split-strands-a-grant.md)
- [An annex that did not fit was tried for ever](an-annex-that-did-not-fit-was-tried-for-ever.md)
- [A backup's export missed a handover](a-backups-export-missed-a-handover.md)
- [A copy of the bucket kept released files](a-copy-of-the-bucket-keeps-released-files.md)
- [A deletion was called erased while the store had its rows](erased-was-said-unchecked.md)
- [An import lost Hive's partition columns](import-lost-hives-columns.md)
- [An import took the dead files of an Iceberg table](import-took-another-tables-dead-files.md)
- [A deletion's retry was refused](a-deletions-retry-was-refused.md)
- [A mended replica kept its damaged trail](a-mended-replica-kept-its-damaged-trail.md)
- [A repair hid categories from a deletion](a-repair-hid-categories-from-a-deletion.md)
- [A restore revived a table that was handed over](a-restore-revived-a-table-that-was-handed-over.md)
- [A second restore named no deletion](a-second-restore-named-no-deletion.md)
- [A source's repair changed its importer's rows](a-sources-repair-changed-its-importers-rows.md)
- [`borrowed` skipped an import's comparison](borrowed-skipped-an-imports-comparison.md)
- [Rows were called erased beside a lost commit's file](erased-beside-a-lost-commits-file.md)
- [Four fresh seeds that fail (open)](four-late-seeds.md)
- [Three lesser faults of published tables (open)](iceberg-errors-that-stay.md)
- [pyiceberg's IN missed a row group of zeros](pyicebergs-in-misses-zeros.md)
- [A failed CREATE TABLE AS left an empty table](iceberg-failed-creation-left-a-table.md)
- [An engine's changes were acknowledged and dropped](iceberg-changes-were-acknowledged-and-dropped.md)
- [A plan for NOT (x < 10) left out nulls and NaNs](iceberg-plan-lost-nulls-under-not.md)
- [The authority expires with no warning (open)](the-authority-expires-with-no-warning.md)
- [Backups that lack links, and other late seeds](backups-that-lack-links.md)
- [A shard held another part of a backup than the register named](a-shard-held-another-part-of-a-backup.md)
- [A takeover passed a seal that came after its plan](a-takeover-passed-a-seal.md)
- [`--allow-missing` gave up files that were not lost, and their backups passed for complete](allow-missing-gave-up-too-much.md)
- [A recovery did not pause deleting in dropped tables](a-recovery-did-not-pause-dropped-tables.md)
- [What a recovery did not say](what-a-recovery-did-not-say.md)
- [A cluster that was cut off served beside its successor](a-cut-off-cluster-served-beside-its-successor.md)
- [Writes were acknowledged into a store that was known to be empty](writes-were-acknowledged-into-an-empty-store.md)
- [A restore went on in a store that a running cluster had left](a-restore-went-on-in-a-store-that-a-running-cluster-had-left.md)
- [The last try hid why a client waited](the-last-try-hid-why-a-client-waited.md)
- [Garbage never went on a store that deletes each key slowly](deletes-that-outlast-their-time-limit.md)
- [A rebuild merged ancestors out of order](a-rebuild-merged-ancestors-out-of-order.md)
- [A replay did not bring back an ingest that had been merged](a-replay-did-not-bring-back-a-merged-ingest.md)
- [A replay from Python did not mend its lost file](a-replay-from-python-mended-nothing.md)
- [A cluster that had never saved a link had no store lease](a-cluster-that-never-saved-had-no-lease.md)
- [A revoked admin could turn a cut-off cluster's store lease off](a-revoked-admin-could-turn-the-lease-off.md)
- [A cell whose runs were on disk starved beside workers in backoff](a-cold-cell-starved-beside-a-backoff.md)
- [A rival's own checkpoint hid the seal that it had beaten](a-checkpoint-hid-a-beaten-seal.md)
- [A leader that was replaced while it deleted called the rest held](a-replaced-leader-called-files-held.md)
- [A store that was only slow made the balancer move leaders](a-slow-store-moved-leaders.md)
- [A lost output of a slice was listed](a-lost-slice-output-was-listed.md)
- [A Ribbon filter panicked every merge](a-ribbon-filter-panicked-merges.md)
- [A signal left no trace](a-signal-left-no-trace.md)
- [A stopping node passed for a secured one](a-stopping-node-passed-for-a-secured-one.md)
- [A key that spanned two files of a level got its older value](a-key-spanned-two-files-of-a-level.md)
- [A restore said 10 s, and waited five minutes](a-restore-told-its-shortest-wait.md)
- [An unsorted table with packs was never merged](an-unsorted-table-with-packs-was-never-merged.md)
- [Deleted files were counted as uploads that need a salvage](deleted-files-were-counted-as-uploads.md)
- [A rebuild could be told of only one deletion](a-rebuild-took-only-one-deletion.md)
- [An unsorted table refused an inexact rebuild](an-unsorted-table-refused-an-inexact-rebuild.md)
- [A writer that ran out of time was told that it was denied](a-limited-writer-was-falsely-denied.md)
- [A Go writer read every file of a new Parquet table for its columns](a-writer-read-a-whole-table-for-its-columns.md)
- [A rebuild could not name an old commit's offsets](a-rebuild-forgot-old-offsets.md)
- [A rebuild that accepted a loss was refused for files that share a key](an-inexact-rebuild-was-refused-for-shared-keys.md)
- [A rebuild that accepted a loss repeated no deletion](an-inexact-rebuild-repeated-no-deletion.md)
- [A retention silently shortened a table's windows](a-retention-shortened-windows.md)
- [A rebuild believed a misnamed deletion](a-rebuild-believed-a-misnamed-deletion.md)
- [A writer could rebuild with a loss, and nothing logged it](a-writer-could-rebuild-with-a-loss.md)
- [A limited credential could not rebuild its own table](a-limited-admin-could-not-rebuild.md)
- [A rebuild gave wrong advice, or none](a-rebuild-gave-wrong-advice.md)
- [The inputs of a backup's damaged or missing file were deleted](a-backups-damaged-file-lost-its-inputs.md)
- [An open snapshot of a backup lost its files](a-backups-snapshot-had-no-pin.md)
- [A column of counts skipped a published table's rules](a-column-of-counts-skipped-icebergs-rules.md)
- [A copied row group kept a deleted value](a-copied-row-group-kept-a-deleted-value.md)
- [An import's copy contradicted its own pandas types](a-copy-contradicted-its-pandas-types.md)
- [An Iceberg creation that heard a conflict committed](a-creation-that-heard-a-conflict-committed.md)
- [A deletion named another team's table](a-deletion-named-another-teams-table.md)
- [A deletion waits for a file that cannot be merged](a-deletion-waits-for-a-file-that-cannot-be-merged.md)
- [A folder by day and hour was taken for a Tamp table's](a-folder-by-day-and-hour-was-taken-for-tamps.md)
- [A folder whose later files add a required column was refused at random](a-folder-was-refused-at-random.md)
- [A forked child kept a closed listener open](a-forked-child-kept-a-closed-listener.md)
- [A full `tamp store` was never freed](a-full-local-store-was-never-freed.md)
- [A kept Iceberg property stopped every append](a-kept-property-stopped-every-append.md)
- [A kill left empty folders in the local store](a-kill-left-empty-folders-in-the-store.md)
- [One late row stopped a Python writer's table for good](a-late-row-stopped-a-python-writer.md)
- [An import from SeaweedFS left files out](a-listing-of-seaweedfs-left-files-out.md)
- [A listing that lacked many files was believed](a-listing-that-lacked-many-files-was-believed.md)
- [A long filter killed Python, or failed in DuckDB's view](a-long-filter-killed-python.md)
- [A look at idle tables stalled every other table](a-look-at-idle-tables-stalled-every-table.md)
- [A member saved its shards in another store](a-member-saved-its-shards-in-another-store.md)
- [A member that had the store was not used](a-member-that-had-the-store-was-not-used.md)
- [A merge turned the uint8 200 into -56](a-merge-changed-a-small-integer.md)
- [A merge gave older times a zone, and made numbers of bytes](a-merge-gave-older-times-a-zone.md)
- [A merge kept an Avro schema that lacked a column](a-merge-kept-a-stale-avro-schema.md)
- [A merge made nested categories unreadable](a-merge-made-nested-categories-unreadable.md)
- [A move left a lost file's ancestors behind](a-move-left-a-lost-files-ancestors-behind.md)
- [A part of a merge's record was taken for all of it](a-part-of-a-merges-record-was-taken-for-all.md)
- [A partial copy of the local store started in silence](a-partial-copy-of-the-store-started-in-silence.md)
- [A path's date took Spark's older calendar](a-paths-date-took-sparks-older-calendar.md)
- [An Iceberg plan left out a file of the other zero](a-plan-left-out-the-other-zero.md)
- [A put lost the column of a Hive path](a-put-lost-a-paths-column.md)
- [A rebuild brought back rows that had left the table](a-rebuild-brought-back-rows-that-had-left.md)
- [A rebuild could not repeat two deletions of one job](a-rebuild-could-not-repeat-two-deletions-of-one-job.md)
- [A rebuild missed a replay from between two recoveries](a-rebuild-missed-a-replay-from-between-two-recoveries.md)
- [A rebuild put rows with equal keys in another order](a-rebuild-reordered-rows.md)
- [A rebuild took a damaged ancestor for sound](a-rebuild-took-a-damaged-ancestor-for-sound.md)
- [A rebuild's advice doubled rows](a-rebuilds-advice-doubled-rows.md)
- [A sweep heard of one rollback at a time](a-sweep-heard-of-one-rollback-at-a-time.md)
- [A rebuild reorders a key that two lost files share](a-rebuild-reorders-a-key-that-two-lost-files-share.md)
- [An upsert that spanned the end of an upgrade could double a key](an-upsert-that-spanned-an-upgrade-doubled-a-key.md)
- [A second rewind reordered a merge's inputs](a-second-rewind-reordered-a-merges-inputs.md)
- [A rebuild brought back rows of a sibling that had been removed](a-rebuild-brought-back-a-removed-sibling.md)
- [A rebuild left out the rows of a backup's files](a-rebuild-left-out-the-rows-of-a-backups-files.md)
- [A replay of rows that were known to be lost was a duplicate](a-replay-of-rows-that-were-known-to-be-lost-was-a-duplicate.md)
- [A recovery by a move paused nothing](a-recovery-by-a-move-paused-nothing.md)
- [A recovery's steps deleted later rows](a-recoverys-steps-deleted-later-rows.md)
- [One pack that could not be deleted stopped a shard's sweep](a-refused-pack-stopped-the-sweep.md)
- [A repeated import doubled rows in a clone](a-repeated-import-doubled-rows-in-a-clone.md)
- [A replaced cluster gave offsets from its dead history](a-replaced-cluster-gave-offsets-from-its-dead-history.md)
- [A replay of removed rows was called a duplicate](a-replay-of-removed-rows-was-a-duplicate.md)
- [A restart ended a late handover](a-restart-ended-a-late-handover.md)
- [A restart trusted a record whose sync had failed](a-restart-trusted-a-record-whose-sync-had-failed.md)
- [A table's restore advised deleting later rows](a-restore-advised-deleting-later-rows.md)
- [A restore finished an upgrade unasked](a-restore-finished-an-upgrade.md)
- [A restore left a table both exported and packed](a-restore-left-a-table-exported-and-packed.md)
- [A resumed credential was still refused](a-resumed-credential-was-still-refused.md)
- [A returning member waited for a silent donor](a-returning-member-waited-for-a-silent-donor.md)
- [A writer's safe point outlived the history in which it was true](a-safe-point-outlived-its-history.md)
- [A salvage ignored the guard of an upsert](a-salvage-ignored-the-guard.md)
- [A scan printed a row that put refused](a-scan-printed-a-row-that-put-refused.md)
- [A second import let an older file hide a newer one](a-second-import-compared-copies-names.md)
- [A second import doubled an overwritten partition](a-second-import-doubled-an-overwritten-partition.md)
- [A second import dropped a partition value's zeros](a-second-import-dropped-leading-zeros.md)
- [A second import was refused after a null partition](a-second-import-was-refused-after-a-null-partition.md)
- [A second import was refused for a new file's name](a-second-import-was-refused-for-a-name.md)
- [A shared pack made a distant store seem close](a-shared-pack-made-a-distant-store-seem-close.md)
- [A short silence was long enough for an image](a-short-silence-was-long-enough-for-an-image.md)
- [A slow pack held up the commits of other packs](a-slow-pack-held-up-other-commits.md)
- [A sound file of RocksDB was called damaged](a-sound-rocksdb-file-was-called-damaged.md)
- [A table with the most producers could not be restored](a-table-with-the-most-producers-could-not-be-restored.md)
- [A text of pandas could not give a window](a-text-of-pandas-could-not-give-a-window.md)
- [A tie during an import hid the imported rows](a-tie-during-an-import-hid-its-rows.md)
- [A trusted folder that was copied back in place was not noticed](a-trusted-folder-that-was-copied-back-in-place.md)
- [A worker brought service back late](a-worker-brought-service-back-late.md)
- [A writer that flushed seldom never got its turn](a-writer-that-flushed-seldom-never-got-its-turn.md)
- [Aborting an upload destroyed a committed file in SeaweedFS](an-abort-destroyed-a-committed-file.md)
- [A `SlowDown` that came before the body was not waited out](an-early-slowdown-was-not-waited-out.md)
- [pyiceberg could not append to a column named "CO₂ ppm"](an-engines-spelling-of-a-name-was-unknown.md)
- [An import of another Tamp table's folder doubled its rows](an-import-doubled-another-tamp-tables-rows.md)
- [An import refused one writer's INT96 files](an-import-refused-one-writers-int96-files.md)
- [An import took an sstable with a key that was too long](an-import-took-an-sstable-with-a-long-key.md)
- [An import took files that Tamp cannot read](an-import-took-files-that-tamp-cannot-read.md)
- [An inexact rebuild dropped a row that an unrelated file had too](an-inexact-rebuild-dropped-a-twin.md)
- [An interrupt left Python's follower of many tables stale](an-interrupt-left-a-follower-stale.md)
- [An overwrite in another folder doubled rows](an-overwrite-in-another-folder-doubled-rows.md)
- [An unchecked import put rows in the wrong cell](an-unchecked-import-put-rows-in-the-wrong-cell.md)
- [A sound file that could not be merged never left its pack](an-unmergeable-file-never-left-its-pack.md)
- [An upload to a wrong store was committed once the right one was back](an-upload-to-a-wrong-store-was-committed-later.md)
- [Another program took the local store's reserve](another-program-took-the-stores-reserve.md)
- [AppendAll hid rows that it had set aside](appendall-hid-rows-that-it-set-aside.md)
- [Backups expired before a recovery was finished](backups-expired-before-a-recovery-was-finished.md)
- [Files left their packs far later than promised](copies-out-of-packs-crawled.md)
- [Copies out of packs starved merges for good](copies-out-of-packs-starved-merges.md)
- [Downsampling lost its count, or stopped folding, in silence](downsampling-lost-its-count-in-silence.md)
- [*Erased* was said while a cancelled request had the key](erased-beside-a-cancelled-request.md)
- [*Erased* was said while a dropped source's history had the key](erased-beside-a-dropped-sources-history.md)
- [*Erased* was said while the originals of a dropped source's import had the row](erased-beside-a-dropped-sources-originals.md)
- [*Erased* was said while old versions of a dropped source's packs had the key](erased-beside-a-dropped-sources-packs.md)
- [*Erased* stayed after an old file was copied back into the store](erased-beside-a-file-that-was-copied-back.md)
- [*Erased* was said while a late upload from before a restore had the row](erased-beside-a-late-upload-from-before-a-restore.md)
- [*Erased* was said while an engine's own file had the row](erased-beside-an-engines-own-file.md)
- [*Erased* was said while the catalog had the name of an imported folder](erased-beside-an-imported-folders-name.md)
- [*Erased* was said beside a late replay of the rows](erased-beside-a-late-replay.md)
- [*Erased* stayed after imported files were copied back](erased-beside-imported-files-that-were-copied-back.md)
- [*Erased* was said while an interrupted import's copies had the row](erased-beside-an-interrupted-imports-copies.md)
- [*Erased* was said while a slow writer's upload had the row](erased-beside-an-open-lease.md)
- [*Erased* was said while the deletion's own request was in the store](erased-beside-its-own-request.md)
- [*Erased* was said while the originals of two imports had the row](erased-beside-originals-in-two-top-folders.md)
- [*Erased* was said while an unfinished upload in parts had the row](erased-beside-unfinished-parts.md)
- [*Erased* was said for up to a minute after a rollback of the store](erased-just-after-a-rollback.md)
- [*Erased* went back to *done* without cause](erased-was-taken-back-without-cause.md)
- [Garbage crawled when a backup of dropped rows ended](garbage-crawled-after-a-backup-of-dropped-rows.md)
- [Mending went by one member's memory and view](mending-went-by-one-members-memory-and-view.md)
- [A deletion was never called erased in a bucket with versioning](never-erased-in-a-bucket-with-versioning.md)
- [A writer's new columns were not logged](new-columns-were-not-logged.md)
- [No rewrite gave some files a published table's new columns](no-rewrite-gave-some-files-new-columns.md)
- [One flipped bit undid the local store's last writes](one-flipped-bit-undid-the-stores-last-writes.md)
- [One put of a map with optional keys broke every Python snapshot](one-put-of-a-map-broke-python.md)
- [One tenant stopped the metrics example](one-tenant-stopped-the-metrics-example.md)
- [The metrics example lost a quiet tenant's samples](the-metrics-example-lost-a-quiet-tenants-samples.md)
- [New format options added names that rows could not](options-added-names-that-rows-could-not.md)
- [`--plain-files` named files before their sync](plain-files-were-named-before-their-sync.md)
- [Producers filled the memory, and coordinators died again at each start](producers-filled-the-memory.md)
- [Coordinators of 1 GiB ran out of memory on a machine with many cores](small-coordinators-ran-out-of-memory.md)
- [pyiceberg could not stage a table by the day](pyiceberg-could-not-stage-a-table-by-the-day.md)
- [Python believed a false count of nulls](python-believed-a-false-count-of-nulls.md)
- [Python could not write 10 to 32 MiB to a store with its own authority](python-could-not-write-middle-sized-files-with-tls.md)
- [Python could not write to a table with an ENUM column](python-could-not-write-to-an-enum.md)
- [Python opened a wide imported file slowly](python-opened-a-wide-imported-file-slowly.md)
- [Python repeated an upload under its name](python-repeated-an-upload-under-its-name.md)
- [Python left out the rows after an empty page](python-stopped-at-an-empty-page.md)
- [Python's uploads minded settings that its reads ignore](python-uploads-minded-settings-that-reads-ignore.md)
- [`tamp recover` never reached tables past the first 500](recover-never-reached-tables-past-the-first-500.md)
- [`remove-file` overlooked inputs in packs](remove-file-overlooked-inputs-in-packs.md)
- [The rewrites of a deletion starved merges](rewrites-starved-merges.md)
- [Status said that all was well while no table was served](status-said-that-all-was-well-while-no-table-was-served.md)
- [The collector swamped a slow store, and the cluster stopped](the-collector-swamped-a-slow-store.md)
- [A reading from before files were held freed them](an-earlier-reading-freed-held-files.md)
- [A reading of an heir or of a backup's file counted in a later turn](a-reading-outlasted-its-turn.md)
- [A node took other nodes' queue for the store's distance](a-node-took-a-queue-for-the-stores-distance.md)
- [The end of a backup starved the writers of a store that throttles](a-backups-end-starved-writers.md)
- [Deletes swamped a store that is slow for each key](deletes-swamped-a-store-that-is-slow-for-each-key.md)
- [A backup's kept files filled the collector's memory, and took time by their square](a-backups-kept-files-filled-the-memory.md)
- [An imported sstable's deleted rows were never purged](an-imported-sstables-deletes-were-never-purged.md)
- [The dashboard misled in small ways](the-dashboard-misled-in-small-ways.md)
- [The drill had its own rules for rebuilds](the-drill-had-its-own-rules-for-rebuilds.md)
- [The first release serves a folder that has a database](the-first-release-serves-a-folder-with-a-database.md)
- [The Iceberg catalog kept its first addresses](the-iceberg-catalog-kept-its-first-addresses.md)
- [The lab paused merging before any job had ended](the-lab-paused-merging-too-soon.md)
- [The local store broke three of S3's conditions](the-local-store-broke-three-conditions.md)
- [The local store served its own files](the-local-store-served-its-own-files.md)
- [The only member that could lead waited a second](the-only-member-that-could-lead-waited-a-second.md)
- [The plan offered a way back that did not exist](the-plan-offered-a-way-back-that-did-not-exist.md)
- [The plan promised salvages that could not be](the-plan-promised-salvages-that-could-not-be.md)
- [The replay of a damaged file was swept](the-replay-of-a-damaged-file-was-swept.md)
- [The safe defaults were a mark that could be lacked or lost](the-safe-defaults-were-a-mark-that-could-be-lacked-or-lost.md)
- [Two files that outgrew a worker's disk were rewritten for ever](two-files-were-rewritten-for-ever.md)
- [Open deletions of many tables filled the memory, and none was refused](open-deletions-filled-the-memory.md)
- [Many walks over tables at once stalled every shard](walks-had-no-bounded-share.md)
- [Writes were acknowledged for hours, and saved nowhere](writes-were-acknowledged-for-hours-and-saved-nowhere.md)
- [Large deletions travelled in each lease, and filled a coordinator's memory](large-deletions-travel-in-each-lease.md)
- [Each small upload from Python waited 40 ms](each-small-python-upload-waited-40-ms.md)
- [Python opened a wide imported file slowly](python-opened-a-wide-imported-file-slowly.md)
- [A busy store passed for a distant one](a-busy-store-passed-for-a-distant-one.md)
- [A disk with no free block took no claim](a-disk-with-no-free-block-took-no-claim.md)
- [Restarts gave the store's reserve away](restarts-gave-the-stores-reserve-away.md)
