package disaster

import (
	"strings"
	"testing"
)

func TestRowsAreNotErasedWhileTheCopyOfABucketHasTheirFile(t *testing.T) {
	r := start(t, oneNode)
	r.add(r.createTable("t"), "alice", 1)
	r.awaitShipped()
	r.boot(r.imageOf(r.takeDisks()))
	r.awaitShipped()
	file := r.liveFiles("t")[0]
	copiedEarly := r.store.contents(file)
	isErased := func() bool { return strings.Contains(r.tamp("table", "deletions", "t"), "erased") }
	must(t, r.AddWorkers(1))
	r.tamp("table", "delete-rows", "t", "--key", "alice", "--yes", "--wait")
	r.await("the erasure", func() bool {
		for _, id := range r.backups() {
			r.tamp("backup", "delete", id)
		}
		return isErased()
	})
	other := r.store.copy()
	other.put(copiedEarly)
	r.tamp(other.move()...)
	if isErased() {
		t.Fatal("the row is called erased, and the store has its file")
	}
	r.await("status to count the file", func() bool { return r.totals().GetEarlierUploads() == 1 })
	r.tamp("salvage", "--remove-uploads", "--yes")
	r.awaitDeletion("t", "erased")
	if len(other.paths(file)) > 0 {
		t.Errorf("the store has %v, and the deletions are:\n%s", other.paths(file), r.tamp("table", "deletions", "t"))
	}
}
