// Package catalog is a shard's replicated state: its tables and their runs, the leases and jobs that change them,
// the verdicts of closed leases, and the garbage that waits to be deleted.
//
// # How it changes
//
// Applying a log entry is the only way to change it. The log holds decisions, never policy, and each is judged again
// when it is applied, because the state may have moved since it was made. A command that fails changes nothing for
// the others in its entry. No clock, map order or layout in memory may affect the result, so replicas stay equal.
// No command reads a whole table.
//
// A Catalog belongs to one goroutine. A table.Image and the result of Freeze never change, and may be used on any.
//
// One table's own state, and the rules that need nothing else, are in package table. A Table adds what joins it to
// the rest: its jobs, its pins, and this replica's caches. What only reads is in the packages under core/view, which
// this one may not import. So a change that Apply can reach needs a level, and a change in a view never does.
//
// # Why it is safe
//
//   - A token is issued once, names its own objects, and closes once. So no attempt can overwrite another's file,
//     and a retry can be told what became of the first try.
//   - A run is held by at most one job or merge. So results for one table commit in any order.
//   - Every committed file is in exactly one of these: a live run, a dropped run that is not yet tidied, the runs
//     kept for backups, the garbage, or the staged outputs of a merge. An object of a closed token that is in none of them is an orphan.
//   - Garbage records the time and the last token at its removal. So it outlasts the delete delay and earlier pins.
//
// Check verifies the invariants from scratch, and the tests call it after each step.
//
// # Where things are
//
//   - apply.go begins each entry, and hands out its commands. commands.go has their table, and prefetch.go looks ahead at them.
//   - lease.go, blocks.go and verdicts.go are the life of a token.
//   - commit.go, ingest.go, producers.go, replace.go and conservation.go judge results.
//   - job.go, merge.go and trouble.go hold runs for workers. slices.go and staged.go divide a large merge by keys.
//   - Package runstore holds a table's runs. marks.go drops them.
//   - Package garbage holds the names of removed files. garbage.go, kept.go, due.go and sweep.go give package collect its facts.
//   - packs.go counts the files that share an object, packtables.go begins and ends a table's packs, and packholders.go says what keeps one.
//   - Package cluster has the rules of the settings and the credentials, and cluster.go applies them.
//   - joining.go says how a table may join its windows, and join.go does that.
//   - downsampling.go says how a table is downsampled and what it then refuses, and folds.go stamps the jobs.
//   - image.go and history.go give readers their images. tablereads.go has what other packages can read of a Table.
//   - checkpoint.go and shed.go keep the bulk on disk, needs.go fetches it, and idle.go packs unused tables.
//   - snapshot.go and load.go save and load the state. A part of it in parts.go does so by itself.
package catalog
