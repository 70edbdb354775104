# Journal

One file for each key decision: the problem, the options with their numbers, the choice, and what went wrong.
Figures here are those of their day. [docs](../README.md#documentation) has the current ones.

## Ten entries to read first

These explain why Tamp has its present shape. Read [Architecture](../docs/architecture.md) before them, and keep [the glossary](../internal/glossary.md) at hand. The sections after this one list every entry by subject.

1. [Group commit](group-commit.md) is the idea that the rest is built on: the results of many tables share one log entry, and a result travels with the worker's next poll.
2. [Shared rounds](rounds.md) overturns a part of that design, so that many shards share their syncs and their messages.
3. [Numbered tiers, and merges in parts](choosing-merges.md) decides which runs are merged, and compares two policies on real files.
4. [Cold cells and idle tables](cold-cells.md) compares four ways to store the catalog, and says why it is kept in immutable files and not in the heap.
5. [Boot recovery](boot-recovery.md) shows how Raft loses acknowledged entries when a disk comes back old or empty, and what a replica does about that before it votes.
6. [The chain](the-chain.md) replaces a design that kept losing data by one rule: each shard saves its log to the store, and that history decides who may delete.
7. [The store lease](the-store-lease.md) keeps a cluster that is cut off from serving beside its successor. The idea was first rejected, and the entry says why that was wrong.
8. [Levels](levels.md) explains why an old log must always replay to the same state, which constrains every change to the catalog.
9. [Planted bugs](planted-bugs.md) asks whether the simulator and its checker can fail at all, and shows what escaped them.
10. [Where the time goes](where-the-time-goes.md) runs the main job on 100 machines, and finds what limits each phase.

## The commit path

| Entry | Question |
| --- | --- |
| [Group commit](group-commit.md) | When is a log entry cut, and what goes in it? |
| [Tables take turns](table-turns.md) | How is a hot table kept from holding up the others? |
| [Polls and claims](polls-and-claims.md) | How does a job find a waiting slot, and what if its grant is lost? |
| [Catalog layout](catalog-layout.md) | How are millions of files held in memory? |
| [Slabs](slabs.md) | How is a result applied with hardly an allocation? |
| [Marks](marks.md) | How does a huge drop take effect at once, and hold up nobody? |
| [Blocks of tokens](token-blocks.md) | What does the catalog keep of tokens that are given out ahead? |
| [The reference and the baseline](baseline.md) | What are gains measured against? |
| [The first release's runs](first-release/performance.md) | What did it measure, [on up to nine machines](first-release/scaling.md) and [at 20 million files](first-release/design-tier.md)? |
| [Following the bottleneck](following-the-bottleneck.md) | Which changes won the commit rate, in what order? |
| [Where a round trip goes](where-a-round-trip-goes.md) | What does a slot wait for, and why do doors steer? |
| [Entries that overlap](overlapping-entries.md) | When does an entry leave before the last has committed? |
| [Shared rounds](rounds.md) | How do many shards share syncs and frames, and when does a batch leave? |
| [Beats](beats.md) | What does a steady load cost the coordinators, and what stands between that and the roofline? |
| [The cycle on three machines](the-cycle-on-three-machines.md) | Where does an ingest's time go, and what keeps Tamp from twice PostgreSQL's rate? |
| [Results as values](results-as-values.md) | What do bundles and reused buffers save between the client and the log, and what does a job still cost? |
| [Earlier figures of the cycle](earlier-figures-of-the-cycle.md) | What did it do on separate machines, and against the first release? |
| [The cycle from the log on](from-the-log-on.md) | Why did a job cost more in a large catalog, and what limits one table? |
| [The apply and cache misses](apply-and-cache-misses.md) | Why was the apply slower in a busy node than in its benchmark? |
| [Where claims go](where-claims-go.md) | Which shard does a door ask for a job, when leaders are scarce? |
| [Default shards](default-shards.md) | How many shards does a new cluster get? |
| [Scaling out](scaling-out.md) | Why do nine machines do only 2.3 times the work of three, and what did real machines find? |
| [Scaling to 24 machines](scaling-to-24.md) | What limits nine machines, and 24? |
| [Where the time goes](where-the-time-goes.md) | At full size, on 100 machines, how long does each phase take, and why? |
| [The fleet through faults](the-fleet-through-faults.md) | Do 600 real slots drain a backfill with TLS and through faults, and what limits the deleting? |
| [Draining the garbage on a fleet](draining-the-garbage-on-a-fleet.md) | How fast does the store delete, and does the new collector keep up at full size? |
| [Four times the burst](four-times-the-burst.md) | Do 160,000 small jobs drain in 80 s on SeaweedFS, and what stops it? |
| [A steady hour](a-steady-hour.md) | Do memory, disk, garbage, packs and the backlog level off under 500 real jobs a second? |
| [Copies for a slow leader](copies-for-a-slow-leader.md) | How did resending turn a slow leader into a stalled one? |
| [Leases behind a slow disk](leases-behind-a-slow-disk.md) | Why did renewed leases run out? |
| [Twenty million files](big-state.md) | What broke at the design tier's full size? |
| [Cold cells and idle tables](cold-cells.md) | How does a catalog outgrow memory while its loop never waits? |
| [Queues on disk](queues-on-disk.md) | Where do garbage, verdicts, backups' files and imported paths wait? |
| [Pieces under a manifest](pieces-under-a-manifest.md) | How do snapshots, copies and the chain move only what changed? |
| [The catalog at full size](the-catalog-at-full-size.md) | What do 200 million files, and real power cuts, show? |
| [Work on a whole table](whole-table-work.md) | How are 50 million files swept and verified? |
| [Many producers](many-producers.md) | What do producers on disk cost, and do they stay right? |
| [Walks over tables](walks-over-tables.md) | How do a thousand readers that start together leave room for commits? |
| [Catching up](catching-up.md) | Why did an empty node need 90 s, and what does it copy now? |
| [Heap growth](heap-growth.md) | How often should Go collect a small heap, and a huge one? |
| [Idle wake-ups](idle-wake-ups.md) | What does an idle coordinator spend its CPU on? |

## Planning merges

| Entry | Question |
| --- | --- |
| [Numbered tiers, and merges in parts](choosing-merges.md) | Which runs are merged together, and how is a large merge divided? |
| [The cycle after the fixes](the-cycle-after-the-fixes.md) | Did the fixes after the sixth release slow the coordinators? |
| [Deep cells](deep-cells.md) | What bounds the runs that a read opens, when writers outrun the workers? |
| [Planning by bytes](planning-by-bytes.md) | When is a merge worth its bytes? |
| [A deep backlog merges wider](merging-wider.md) | When does a job take more runs than the fan-in? |
| [Deleting rows](deleting-rows.md) | How is a user erased beside writers, with no later row lost and no older one back? |
| [Joining windows](joining-windows.md) | How do hours become days, beside writers, with one rewrite? |
| [The first merge policy](merge-policy.md) | Which runs did the first release merge? |
| [Sharing slots by time](sharing-slots-by-time.md) | Which table gets the next slot? |
| [Cells without jobs](cells-without-jobs.md) | Why did jobs start late after a bulk load? |
| [Planning from an index](planning-from-an-index.md) | How does a leader find merges without reading, or keeping, every cell? |
| [Backing off by table](backing-off-by-table.md) | How are failing tables kept from delaying sound ones? |
| [An uneven fleet, and who is believed](an-uneven-fleet.md) | What becomes of a job that is too large for its workers, and when is a run called bad? |
| [Workers hold back](workers-hold-back.md) | What stops a failing worker from taking every job? |
| [Merges by key range](merges-by-key-range.md) | How can a large merge be divided without rewriting its files to cut them? |
| [One big cell](one-big-cell.md) | Does one cell of 100 GB keep the fleet busy, while small tables' jobs start on time? |
| [Equal keys](equal-keys.md) | How can one key span files, and a table have no sort order? |
| [Late rows](late-rows.md) | How are a few late rows kept from having a whole cell rewritten? |

## Replication

| Entry | Question |
| --- | --- |
| [Boot recovery](boot-recovery.md) | How does a member with an old or empty disk rejoin safely? |
| [Copies of a data folder](cold-starts.md) | What keeps a copy from harming its original? |
| [Raft without waiting for the leader's disk](raft-without-waiting-for-the-leaders-disk.md) | How is one slow disk kept from slowing a shard? |
| [Election timers](election-timers.md) | Why does Tamp time its own elections? |
| [One plain log](one-plain-log.md) | Why does a node keep one log, in plain files? |
| [Log layout](log-layout.md) | How did the first release keep Pebble from rewriting its log? |
| [Freezing the formats](freezing-the-formats.md) | What must a stored sample contain? |
| [Levels](levels.md) | How do earlier releases' logs replay under new rules? |
| [Comparing replicas](comparing-replicas.md) | How is a replica that differs noticed before it deletes anything? |
| [One cluster record](one-cluster-record.md) | How do all shards get the same settings? |
| [Power cuts in Pebble](power-cuts-in-pebble.md) | Did that log survive a cut at any sync? |
| [A shard without a quorum](a-shard-without-a-quorum.md) | How do the other shards go on? |
| [Vouchers](vouchers.md) | How does a recreated pod rejoin while another member is dead? |
| [From three replicas to five](five-replicas.md) | How can a group grow if disks may forget? |
| [Peer links](peer-links.md) | How is a dead connection noticed, and how does a wiped node find its cluster? |
| [Moving a member](moving-a-member.md) | How does a member change its address? |
| [Moving seats](moving-seats.md) | How does a replica move to another machine with no change of Raft's group? |
| [The balancer](balancer.md) | Who moves leaders, and by what measure? |
| [Bad networks](bad-networks.md) | How is a slow link told from a slow machine, and who then stands back? |
| [Second failures](second-failures.md) | When do a dead member's replicas move unasked, and what does a trusted disk give up? |
| [The store as a witness](the-store-as-a-witness.md) | Could a rebooted member catch up from one survivor, if the store says that the third is out? |
| [Failure at peak](failure-at-peak.md) | What do clients wait for when a leader or a zone fails at 80% of the highest rate? |
| [Rolling upgrades](rolling-upgrades.md) | How do two releases serve together, and when is there no way back? |
| [Rolling restarts](rolling-restarts.md) | What does a restart cost, and when is a stop safe? |

## Clients and workers

| Entry | Question |
| --- | --- |
| [A log's offsets](log-offsets.md) | How does a writer with no disk add each record once, and what does one bad table cost its flush? |
| [One path for every call](one-path-for-every-call.md) | How do sessions, plain calls and HTTP share their checks? |
| [One round trip](one-round-trip.md) | How does an ingest skip its first call, and where do throttled writers wait? |
| [What a call costs](cost-of-a-call.md) | Where does a client's CPU go, and why does a flush gain so little? |
| [Ending an overload](ending-an-overload.md) | Why did writers crawl beside an idle cluster? |
| [Crowds at the door](crowds-at-the-door.md) | Who waits, and who is refused, when callers flood a node? |
| [Thousands of clients](thousands-of-clients.md) | What do clients that mostly wait cost, and how do they come back after an outage? |
| [A client's cluster, and a lease's store](one-cluster-one-store.md) | What keeps a write from going to the wrong cluster or store? |
| [Leaving a silent node](leaving-a-silent-node.md) | How is a dead node told from a slow link or a paused client? |
| [Slots share a frame](slots-share-a-frame.md) | How does a client batch without a timer? |
| [Following every table](following-every-table.md) | How do 100 readers keep 4,000 tables fresh, and go on after a failover? |
| [Following changes](following-changes.md) | What does a replica remember for readers that cache a listing? |
| [Listings without messages](listings-without-messages.md) | Why did listing one busy cell cost most of the commit rate? |
| [The Python client](python-client.md) | Where does a snapshot's schema come from, and what surprised in pyarrow and DuckDB? |
| [Input as typed](input-as-typed.md) | How does `tamp put` read input of any size, and what does it refuse? |
| [The slowest commands](slow-commands.md) | Which commands were slow on large inputs, and why? |

## Files and the store

| Entry | Question |
| --- | --- |
| [Python's uploads and wide files](python-uploads-and-wide-files.md) | How did Python get back the speed that two fixes had cost? |
| [One merge loop](one-merge-loop.md) | What does it cost for all formats to share a loop? |
| [Merging sstables by blocks](sstables-by-blocks.md) | Why does Tamp read and write Pebble's blocks itself? |
| [Copying row groups](copying-row-groups.md) | How much of a Parquet merge can be left undone? |
| [A search by numbers](a-search-by-numbers.md) | What makes a worker's merges of metrics cheaper, and what did not? |
| [Repeats that lie far apart](repeats-far-apart.md) | Why did a merge make text many times as large, and what keeps it small? |
| [Moving values by batch](moving-by-batch.md) | What is left to gain in Parquet merges that can copy little? |
| [Copying sstables' blocks](copying-sstable-blocks.md) | How can a merge skip the rows that it does not change, and still check them? |
| [Budgeting the disk](budgeting-the-disk.md) | What should a worker do with a job that outgrows its disk? |
| [Safe defaults](safe-defaults.md) | How do stricter rules reach an upgraded cluster without stopping its programs? |
| [Replacing and listing cells safely](cells-that-lose-rows.md) | Which replacements and ranges can lose a row, if the catalog sees none? |
| [Merging Parquet by columns](parquet-by-columns.md) | How is Parquet merged without making rows? |
| [Parquet schemas](parquet-schemas.md) | Where does a schema live, if the coordinator opens no file? |
| [Parquet marks](parquet-marks.md) | What do a column's values mean, and who checks it? |
| [One schema for a table](one-schema.md) | Why do writers convert, where merges used to reconcile, and how are cells tied to columns? |
| [An Iceberg catalog](iceberg.md) | What keeps the files that an engine reads, and what do engines get wrong? |
| [Stand-ins](stand-ins.md) | What does an engine get in place of a file that it would misread? |
| [An Iceberg commit's requirements](iceberg-requirements.md) | With what does an engine's append conflict, and where is that checked? |
| [Syncing the local store](syncing-the-local-store.md) | What must `tamp store` do before it acknowledges? |
| [Where a real job spends its CPU](where-a-real-job-spends-its-cpu.md) | Why is a burst of real files slower than the store alone? |
| [Small files again](small-files-again.md) | Why is a burst of small files only a little faster than in the sixth release? |
| [Cheaper requests](real-files.md) | What made small objects cheaper, in the S3 client and the local store? |
| [Small objects in segments](small-objects-in-segments.md) | Where should the local store keep small objects? |
| [Packmates](packmates.md) | How do the jobs that need one pack reach one worker? |
| [Lanes](lanes.md) | How does one table use many of a store's ranges of keys? |
| [Moving large files](moving-large-files.md) | How do inputs and outputs travel, and what is left of a merge's cost? |
| [The bill for a backfill](the-bill-for-a-backfill.md) | Which requests does a large file need? |
| [Pacing by the share that is refused](pacing-by-the-share-refused.md) | When does `SlowDown` mean that Tamp should send less? |
| [Requests on the caller's goroutine](requests-on-the-callers-goroutine.md) | What must a small request cost, and how long must garbage wait? |
| [One write for each name](one-write-for-each-name.md) | What is done about a write that got no answer? |
| [Waiting for a distant store](waiting-for-a-distant-store.md) | What do workers and commands do while the store answers? |
| [Frames without a search](frames-without-a-search.md) | How much of Zstandard's work does a Parquet merge need? |
| [What Parquet still costs](what-parquet-still-costs.md) | Why are puts and some merges no faster? |
| [Pruning](pruning.md) | How does a filter find its files, and who decides? |
| [Downsampling](downsampling.md) | How are old rows folded, so that late ones still count once? |
| [Checking outputs](checking-outputs.md) | How is a damaged output noticed before its inputs are deleted? |
| [Stamps](stamps.md) | How did a cluster know the store for its own, before the chain? |
| [The chain](the-chain.md) | How does the store's own history decide who may delete? |
| [The store lease](the-store-lease.md) | How is a cluster that is cut off kept from serving beside its successor? |
| [A tail through workers](a-tail-through-workers.md) | Can commits survive the loss of every disk while only workers reach the store? |
| [Bounding what is unsaved](bounding-what-is-unsaved.md) | How long may a cluster acknowledge changes that it cannot save? |
| [Which store is the cluster's](which-store-is-the-clusters.md) | What happens when one member's address leads to another store? |
| [A store that restarts empty](a-store-that-restarts-empty.md) | How is an upload to a wrong store kept from being committed? |
| [What the chain costs](cost-of-the-chain.md) | Did it slow anything? |
| [Clones and salvage](clones-and-salvage.md) | How is a cluster rehearsed on real files, and how does a loser get its acknowledged rows back? |
| [From stamps to the chain](migrating-to-the-chain.md) | How does an upgraded cluster keep what only its store knew? |
| [Workers check outputs](workers-check-outputs.md) | How does deleting keep up with a fleet that merges large files? |
| [Pacing the collector](pacing-the-collector.md) | How does deleting keep up without starving the workers? |
| [Deleting keeps up with merging](deleting-keeps-up.md) | Why did the garbage go minutes after the last merge, and how much may be in flight? |
| [One budget for background requests](one-budget-for-the-background.md) | How are checks, sweeps and deletes kept from ending the store lease? |
| [A path is imported once](a-path-is-imported-once.md) | How are imported names kept unique across shards? |
| [Undoing an import](undoing-an-import.md) | How is a wrong manifest caught, or taken back? |
| [Unneeded objects](unneeded-objects.md) | When may an imported object go? |
| [Retention and wall clocks](retention-and-wall-clocks.md) | How far is a clock trusted to remove data? |
| [Removing and replacing files](removing-and-replacing-files.md) | How does a bad file leave its table? |
| [Packs](packs.md) | How can many small files share one object? |
| [Calling a deletion erased](erasure.md) | What may still hold deleted rows, and how is each checked? |
| [Searching for erased rows](searching-for-erased-rows.md) | Where does the search look, and what does it miss? |

## Operating

| Entry | Question |
| --- | --- |
| [Access control](access-control.md) | How are members and clients checked, at no cost for each job? |
| [Settings by prefix](settings-by-prefix.md) | How are many tables changed at once, and where does a new table get its template? |
| [A credential for some tables](a-teams-own-tables.md) | Where is a team's limit checked? |
| [Reserves](reserves.md) | Who is refused when memory, disk or a shared limit runs short? |
| [Warnings that became defaults](safe-defaults.md) | Which caveats hid an unsafe default? |
| [Backup holds](backup-holds.md) | How does a backup keep its files? |
| [Backups as tags](backups-as-tags.md) | What is a backup once the log is in the store, and how is any recent time read? |
| [Restoring beside the old cluster](restoring-beside-the-old-cluster.md) | Who may delete what, when two clusters share files? |
| [Taking over](taking-over.md) | How does a cluster go on from another history, or in another store? |
| [Restoring one table](restoring-one-table.md) | How does a table come back from a backup, on the running cluster? |
| [The busiest tables](top.md) | How is each table's load and bill counted, in bounded memory? |
| [Status without scans](status-without-scans.md) | How is status kept off the commit path? |
| [What status does not know](what-status-does-not-know.md) | How are unknown figures, unserved backlogs and long jobs shown? |
| [Shipping for Kubernetes](kubernetes.md) | How can an install be repeated safely, and tested with no containers? |
| [Traces with nothing on the wire](traces.md) | How do a worker and a coordinator add to one trace? |
| [A distant store](a-distant-store.md) | What stands in for S3 in the lab, and what does it assume? |
| [The backfill against the third release](the-backfill-against-the-third-release.md) | What does that release do on the same model of S3, and what limits each miss? |
| [Python on a distant store](python-on-a-distant-store.md) | What does a small file cost, and how are requests repeated? |
| [Drawing a large table](drawing-a-large-table.md) | How does the dashboard draw 2 million files? |
| [The dashboard's last hour](the-last-hour.md) | Where are readings and events kept? |
| [Operations as a package](operations-as-a-package.md) | Where do import, export, restore, repair and verify live, and which checks are the server's? |
| [Rebuilding lost outputs](rebuilding-lost-outputs.md) | How do the rows of a missing file come back from the files that it was merged from? |
| [Rebuilding with a loss](rebuilding-with-a-loss.md) | Which rows does a rebuild keep when some ancestors are gone? |
| [One decision for a recovery](one-decision-for-a-recovery.md) | How do all shards come back in one state? |
| [One command for recovery](one-command-for-recovery.md) | How does `tamp recover` find the case, and get consent to exactly its losses? |
| [The first look](the-first-look.md) | What may a shard do after a cold start, before it has read the store? |
| [Level 5](level-5.md) | Which logs pin level 4, and how is the catalog to be split? |
| [Level 6](level-6.md) | Which logs and data folders pin level 5? |
| [Walls inside the catalog](catalog-walls.md) | Which types share the catalog's methods, and what may each reach? |
| [Rolling to level 4](rolling-to-level-4.md) | How do old logs keep their meaning, and what did those fixes cost? |

## Testing and measuring

| Entry | Question |
| --- | --- |
| [The checker and the simulator](checker-and-simulator.md) | How is a history judged, and where do histories come from? |
| [A review of rebuilds and templates](review-of-rebuilds-and-templates.md) | Can a rebuild with consent bring back a deleted row, or a template surprise a program? |
| [A review of the checker's false alarms](review-of-the-checkers-false-alarms.md) | Is the checker as strict once it passes the seeds that it had wrongly failed? |
| [A review of the tests of level 5](review-of-the-tests-of-level-5.md) | Is each changed fault test as strict as it was? |
| [A review of the tests of level 6](review-of-the-tests-of-level-6.md) | Which changed tests were weaker, and how were they repaired? |
| [A review of the tests of packs and slices](review-of-the-tests-of-packs-and-slices.md) | Which changed fault tests and promises are weaker? |
| [A review of the tests of recover and offsets](review-of-the-tests-of-recover-and-offsets.md) | Which changed fault tests are weaker, and which failed only because they were wrong? |
| [Checking by file](checking-by-file.md) | How is a history judged once a job may take part of a run? |
| [The final checks of level 5](final-checks-of-level-5.md) | Did the promises hold after the last changes, and what was not checked? |
| [The audit of a growing cluster](audit-of-a-growing-cluster.md) | What did that audit run, find and leave open? |
| [The audit of parts and blocks](audit-of-parts-and-blocks.md) | What did the one before find? |
| [Planted bugs](planted-bugs.md) | Can the tests fail? |
| [Chaos on real processes](chaos-on-real-processes.md) | What did faults on the whole system find? |
| [The independent audit](audit.md) | Do the promises hold when someone else checks them? |
| [Assumptions about S3, Iceberg and Kubernetes](assumptions-checked.md) | Do their own documents agree with the code? |
| [A late start](a-late-start.md) | Was it Tamp or the machine that made one job miss its second? |
| [Timings of single commands](figures-of-single-commands.md) | What did imports, backups and other commands take, in single runs? |
| [A newcomer's trial](a-newcomers-trial.md) | Can a first reader explain deleting, place a command and restore a cluster from the docs alone? |
| [Local cluster ports](local-cluster-ports.md) | How does a killed test node get its port back? |
| [How long the checks take](ci-time.md) | How do all checks run at once, and keep their time bounds? |
| [One budget of cores for CI](one-budget-for-ci.md) | Why did checks fail by chance, and how do they share the machine? |
| [The work that CI refused](the-refused-work.md) | What of it was kept, and what was left out? |
| [A chained PostgreSQL peer](chained-postgres-peer.md) | What does PostgreSQL gain from Tamp's protocol? |
| [Checks judged again](checks-judged-again.md) | Which excuses of the checks still hold? |
| [Stalls, tried again](stalls-tried-again.md) | Which stalls have a fix? |
| [Weakened promises](weakened-promises.md) | Which have their words back, and what keeps the others open? |
| [The baseline of large files](baseline-of-large-files.md) | What do large files and bad days cost before any work on them? |
| [Against the fifth release](against-the-fifth-release.md) | What has changed since then, on one machine? |
| [Earlier figures](earlier-figures.md) | What did earlier builds measure, and how did they compare with the third release? |

## Bugs

| Entry | Question |
| --- | --- |
| [Bugs](bugs/README.md) | How did each show, what caused it, and which test shows it? |
| [What the fixes cost](cost-of-the-fixes.md) | Did they slow anything? |
| [Exceptions to the brief](exceptions-to-the-brief.md) | Which have no possible fix? |
