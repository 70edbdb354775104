package disaster

import (
	"strings"
	"testing"
)

func TestARestoreDoesNotCarryOutADeletionThatWasCancelled(t *testing.T) {
	r := start(t, oneNode)
	for _, table := range r.createTables(2) {
		r.write(table, 1, 2)
		r.tamp("table", "delete-rows", table, "--min-key", "!", "--yes")
	}
	backup := r.tamp("backup", "create")
	r.tamp("table", "deletions", "t0", "--cancel", "1")

	r.takeDisks()
	r.boot(nil)
	r.tamp(r.restore(backup, r.store)...)
	r.wantFailure("a recovery has paused", "table", "delete-rows", "t0", "--key", "k", "--yes")
	r.merge("t0", "t1")
	r.await("the warning", func() bool {
		status, _ := r.run("", "status") // It may fail for the warning.
		return strings.Contains(status, "Nothing expires in 2 tables")
	})
	r.wantRows("t1", 2)

	r.tamp("table", "deletions", "t0", "--cancel", "1")
	r.tamp("resume", "--all", "--retention")
	must(t, r.AddWorkers(1))
	r.await("the other deletion", func() bool { return len(r.liveFiles("t1")) == 0 })
	r.wantRows("t0", 2)
}
