// Package runstore packs runs and their files into records, and keeps a table's live runs in order. It judges nothing.
//
// Records lie side by side in strings. They hold no pointers for Go's collector to follow, they are immutable, so that
// readers share them, and they are their own form in results, grants and snapshots.
//
//   - cells.go says where a run stands. run.go, facts.go and file.go give its record.
//   - list.go keeps records in a copy-on-write tree of pages, and scan.go reads through them.
//   - slabs.go holds each cell's newest runs outside the tree, and pool.go finds them.
//   - frozen.go makes the copies that readers use.
//   - marks.go hides the runs of a drop until they are taken out.
package runstore
