# Knowing the store for the cluster's own

**Decision, since replaced by [the chain](the-chain.md).** Each shard writes a logged, empty stamp to the store every 30 s, and lists its stamps before it deletes anything.
Exports and revocations are objects too. A backup in the store holds its files whether or not the catalog knows it.

## The problem

The collector and the keeper of backups believed whatever answered at the store's address. Each of these lost data on c839efa:

- A store that started on an empty folder for 40 s. The keeper took every backup for deleted, and their files went later.
- A store put back from last night's copy. The files that came back were orphans.
- A copy of a one-node data folder, which deleted what the original needed.
- An override, which forgot exports, revocations and backups.

## Options

Only the last was built, so the others have no figures.

| Option | Fault |
| --- | --- |
| One fixed object with the cluster's id | Finds an empty store, but neither a rollback nor a copy |
| One object that is overwritten with a counter | Two writers need a conditional write, which some servers ignore |
| **A new object each time, with a counter and a random name, logged before and after** | Two log entries and four requests for each shard in 30 s |

## What changed on the way

- **Stamps are periodic.** The first plan stamped only before deleting. An idle original would then never stamp, and its copy would win. Shards without a table write none.
- **The folder is listed again after the write.** Otherwise a store that took the address between the check and the write would hold the last stamp, and the real one would look rolled back.
- **A backup waits for a stamp.** At first the stamp followed the acknowledgement. The simulator rolled the store back between the two in 1 seed of 3,000, and the backup then looked deleted.
- **An override does not simply start afresh.** It needs some stamp at least as late as its own last. Otherwise an override beside an unmounted store would find no exports, and go on.
- **Records are read only after a loss of history.** Read all the time, a stale record from a rolled-back store would close a table to writers.

## Backups without a hold

A hold is a counter and the open leases at one log entry, so none can be made afterwards. Adopting a forgotten backup as a hold taken now would miss the files that were merged in between.
Instead the collector reads that shard's part of such a backup, and spares its paths. That is exact, needs no replicated state, and also covers a backup that an operator puts back.
Such a backup never expires, since one that was put back is old, and would go at once.

## A restored cluster's garbage

[The mark on the backup](restoring-beside-the-old-cluster.md) covered the files that it names, but a backup also has the garbage of its time, which a pin in the running cluster may hold.
Dropping that garbage at the restore would leak it after a real disaster. So a restored cluster holds every file that it did not write, until the old cluster's backups are deleted.

## Time

A coordinator whose clock was a day ahead failed a backup at once, and dated all later ones tomorrow. Backups now take the time from the `Date` of the store's answers,
since S3 already makes every client agree with that clock. Whether a backup has run for too long is measured by one leader, from when it first saw it.
