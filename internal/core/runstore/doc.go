// Package runstore packs runs and their files into records, and keeps a table's live runs in order. It judges nothing.
//
// Records lie side by side in strings. They hold no pointers for Go's collector to follow, they are immutable, so that
// readers share them, and they are their own form in results, grants and snapshots.
//
//   - cells.go says where a run stands. run.go, facts.go and file.go give its record.
//   - list.go keeps records in pages, and scan.go reads through them. tree.go and reshape.go keep those in a copy-on-write tree.
//   - saved.go puts the tree's nodes in segments. Their entries say what may merge: see unrest.go, outline.go and resting.go.
//   - slabs.go holds each cell's newest runs outside the tree, and pool.go finds them.
//   - frozen.go makes the copies that readers use.
//   - marks.go hides the runs of a drop until they are taken out.
package runstore
