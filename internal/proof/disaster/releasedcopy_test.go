package disaster

import (
	"errors"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
)

func TestKnownBugACopyOfTheBucketKeepsAReleasedFileWhoseRowsAreCalledErased(t *testing.T) {
	const imported = "old/1.sst"
	r := start(t, oneNode)
	r.add(r.createTable("source"), "alice", 1)
	path := r.liveFiles("source")[0]
	copiedEarly := contents{imported: r.store.contents(path)[path]}
	r.store.put(copiedEarly)
	r.tamp("table", "create", "t")
	r.tamp("import", "--prefix", "old", "--table", "t")
	r.tamp("resume", "t")
	must(t, r.AddWorkers(1))
	r.tamp("table", "delete-rows", "t", "--key", "alice", "--yes", "--wait")
	isErased := func() bool { return strings.Contains(r.tamp("table", "deletions", "t"), "erased") }
	r.await("the erasure", func() bool {
		for _, id := range r.backups() {
			r.tamp("backup", "delete", id)
		}
		r.tamp("unneeded", "release", "--yes")
		return isErased()
	})
	other := r.store.copy()
	other.put(copiedEarly)
	r.tamp(other.move()...)
	r.await("the count of the new store", isErased)
	var wrong error
	if len(other.paths(imported)) > 0 {
		wrong = errors.New("the row is called erased, and the store has its file")
	}
	known.Bug(t, wrong)
}
