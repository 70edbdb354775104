# How a backup keeps its files

**Decision, which stands,** though the state is [no longer frozen or copied](backups-as-tags.md). As files leave a table, those that a backup names are set aside until it is gone. This was first decided for each run, and is now decided for each file.

A backup copies the catalog and not the data, so the collector must leave the files that it names for as long as it exists: a day, by default.

## Options

Only the last was built. The others fell to argument, so they have no figures.

1. **A pin on every table.** A pin holds every removal after it, and garbage is a queue for each table. A day's pin keeps every intermediate file of that day, and
   stops the queue. At 500 jobs/s of ten inputs that is 432 million files, past the 250 million at which a shard throttles.
2. **The collector reads the backups** and skips what they name. Its decisions would rest on the store, and would stop being true for ever, which is what lets it run without a lease.
3. **Sort files as they leave a table.** A live run is named by a backup exactly if its token had committed when the backup was frozen. So a hold is one counter and the list of leases then open.
   Named runs go to a list beside the garbage queue, with the range of backups that name them, and enter the queue when the last of those is gone.

The third left the collector unchanged. A grant and its commit took 12.1 µs with no backup, 12.1 µs beside one, and 12.5 µs with all ten inputs kept (100,000 jobs, one run, a busy machine).
Releasing is logged in steps of about 8,000 files, and the longest step for a million files took 4.5 ms. A property test compares the kept files with the backups' listings, and they must be equal.

## Hold and freeze in one step

The plain order is to log the hold and then read the state. Files that commit between the two are named and not held, so the hold would have to start wide and be narrowed by a second entry.
Instead every replica freezes its catalog at the end of the entry that takes the hold. That costs what starting a snapshot does, and gave failover for nothing: the next leader has the same frozen state.

## A mistake

A hold got its counters only if its backup was still running at the end of that entry. One that began and failed in a single entry, as can happen when a shard comes back and hears
two views of the register at once, stayed with a counter of 0. Only the newest hold is asked whether a run is named at all, so files of *earlier, good* backups would have been deleted until it was forgotten.
The process tests and the first property test passed. A benchmark that began and completed a backup in one entry reported 0 µs for releasing a million files, and that gave it away.
Every hold now gets its counters, and the property test has the case.
