// Package catalog is a shard's replicated state: its tables and their runs, the leases and jobs that change them,
// the verdicts of closed leases, and the garbage that waits to be deleted. internal/glossary.md defines its words, and
// internal/README.md says how to add a command.
//
// # How it changes
//
// Applying a log entry is the only way to change it. The log holds decisions, such as "merge these ten runs", and
// never the policy that chose them. Each command is judged again when it is applied, because the state may have changed
// since the leader logged it. A command that fails changes nothing for the others in its entry. No clock, map order or
// layout in memory may affect the result, so replicas stay equal. No command reads a whole table.
//
// A Catalog belongs to one goroutine. A table.Image and the result of Freeze never change, and may be used on any.
//
// # The types
//
// A Catalog has two kinds of type: owners, which hold the state, and roles, which act on it. The five owners make up one
// shardState (state.go). An owner's methods can use its own fields, and the clocks, counters and settings in the type
// named shared, but no other owner.
//
//	tableSet      tables, their names and indexes, and which of them are in memory
//	leaseBook     tokens: those handed to writers in advance (blocks), open leases, and verdicts
//	jobBoard      waiting jobs, and merges that go in parts
//	shardHistory  the chain, epochs and takeovers, and the writes that a takeover may have lost
//	holdSet       what keeps a replaced file: backups, the delete delay, Iceberg loads (editions), and
//	              listings of a past time (reprieves)
//
// Code that spans owners belongs to a role (catalog.go), or to shardState itself if several roles need it.
//
//	applier    applies log entries
//	Reader     answers questions, and is all of a replica's catalog that chores and the API are given
//	lookahead  fetches what a command will need, and estimates its cost
//	Storage    writes snapshots and checkpoints, and moves the bulk to disk
//	loader     reads snapshots and checkpoints
//	Offline    rewinds or clones a private copy
//
// A file holds one feature, and so may have methods of several types. For example, editions.go has the applier's
// beginEdition, the holdSet's editionsOf, and the Reader's EditionPrefixes. Give a new method to an owner if it uses
// only that owner, and otherwise to the role that calls it.
//
// One table's own state, and the rules that need nothing else, are in package table. A Table adds what joins it to
// the rest: its jobs, its pins, and this replica's caches. What is worked out from images is in the packages under
// core/view, which this one may not import.
//
// A change in what the applier does needs a level: the new behaviour may hold only once every member has it, or two
// releases would make different states from one log. A change in a view, or in a method declared on Reader, never does.
//
// # Why it is safe
//
//   - A token is issued once, names its own objects, and closes once. So no attempt can overwrite another's file,
//     and a retry can be told what became of the first try.
//   - A run is held by at most one job or merge. So results for one table commit in any order.
//   - Every committed file is in exactly one of these: a live run, a dropped run that has yet to become garbage
//     (marks.go), the runs kept for backups, the garbage, or the outputs that wait for the other slices of their merge
//     (staged.go). An object of a closed token that is in none of them is an orphan.
//   - When a file becomes garbage, the catalog records the time, and the last token that had been issued. Tokens only
//     rise, and a pin has one too. So if that last token is 90, an open pin with token 85 keeps the file, which its
//     reader may have listed, and a pin with token 95 does not.
//
// Reader.Check verifies the invariants from scratch, and the tests call it after each step.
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
