// Package table is the replicated state of one table: its spec, its runs, the marks and fences over them, its
// producers and its garbage. It has the rules that need nothing but that state. Package catalog has the rest, such
// as the leases and the jobs, and is the only package that changes a State.
//
// Applying a log entry reaches this package. So a change to what one of its rules decides needs a new level, just as
// in the catalog: see package upgrade.
//
// A State belongs to the catalog's goroutine. An Image is a copy of it at one version, which never changes and may be
// used on any goroutine. For example, to answer a listing the catalog makes an Image, which copies no run, and goes on
// applying entries while package listing reads the Image.
//
// # Where things are
//
//   - state.go has the State, and spec.go how its spec may be altered. stored.go saves and loads it, and digest.go sums it.
//   - image.go makes an Image, and imagereads.go has all that can be asked of one.
//   - runs.go says what the records of runs mean. encode.go turns them into the API's messages.
//   - producers.go and summary.go tell a producer's replay from a new write.
//   - deletions.go and fences.go are the deletions of rows. remove.go drops whole cells.
//   - garbage.go and kept.go hold the files that have left the table. collecting.go has what package collect is told of them.
//   - joining.go, join.go and joined.go join windows, and downsampling.go folds them.
package table
