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

func TestARestoreDoesNotJoinByStepsThatWereTurnedOff(t *testing.T) {
	r := start(t, oneNode)
	r.createTable("t")
	for _, window := range []string{"1699920000", "1699923600"} {
		_, err := r.run(`{"key": "k", "value": "v"}`, "put", "t", "--window", window)
		must(t, err)
	}
	r.tamp("table", "alter", "t", "--join-windows", "1d@2d", "--keys-decide-windows", "--merging", "paused")
	backup := r.tamp("backup", "create")
	r.tamp("table", "alter", "t", "--join-windows", "off")

	r.takeDisks()
	r.boot(nil)
	r.tamp(r.restore(backup, r.store)...)
	r.tamp("table", "restore", "t", "--backup", backup, "--as", "copy")
	r.tamp("resume", "--all")
	rows := func(table string) int { return strings.Count(r.tamp("scan", table, "--json"), `"key"`) }
	for _, table := range []string{"copy", "t"} {
		r.await("the pause to show", func() bool {
			status, _ := r.run("", "status", table) // It may fail for a warning.
			if rows(table) != 2 {
				t.Fatalf("the windows of %s were joined", table)
			}
			return strings.Contains(status, "Joining is paused")
		})
		r.tamp("resume", table, "--retention")
		r.await("the join", func() bool { return rows(table) == 1 })
	}
}
