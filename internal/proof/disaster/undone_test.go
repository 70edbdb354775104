package disaster

import (
	"strings"
	"testing"
)

func TestACloneAndAnExportOfABackupNameTheDeletionsSince(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.write(r.createTable("untouched"), 1, 1)
	r.tamp("table", "delete-rows", "t", "--key", "earlier", "--yes", "--wait")
	id := r.tamp("backup", "create")
	r.tamp("table", "delete-rows", "t", "--key", "later", "--yes")
	wantNamed := func(args ...string) {
		t.Helper()
		out, messages, err := r.runWithMessages("", args...)
		must(t, err)
		if said := out + messages; !strings.Contains(said, "table t, deletion 2 of") || strings.Count(said, ", deletion ") != 1 {
			t.Errorf("tamp %v said: %s", args, said)
		}
	}
	wantNamed("export", "--backup", id, "--unpaused")
	wantNamed(cloneOnto(r.emptyNodes(1).operator, "--backup", id)...)
	r.takeDisks()
	wantNamed("export", "--backup", id, "--unpaused", "--store-endpoint", r.store.endpoint, "--bucket", "bucket")
}

func TestARepeatedDeletionAsksBeforeItTakesReplayedRows(t *testing.T) {
	r := start(t, oneNode)
	r.add(r.createTable("t"), "u1", "old")
	backup := r.tamp("backup", "create")
	r.tamp("table", "delete-rows", "t", "--key", "u1", "--yes")
	r.tamp("table", "drop-windows", "t", "--window", "0", "--yes")
	r.goBackTo(backup)
	r.add("t", "u1", "new")
	for _, repeat := range [][]string{{"table", "delete-rows", "t", "--key", "u1", "--yes"}, {"table", "drop-windows", "t", "--window", "0", "--yes"}} {
		_, _, err := r.runWithMessages("", repeat...)
		r.wantError(err, "--later-rows-too")
	}
	if rows := r.tamp("scan", "t"); !strings.Contains(rows, "new") {
		t.Errorf("the table has %q", rows)
	}
	r.tamp("table", "delete-rows", "t", "--key", "u1", "--yes", "--later-rows-too")
	r.tamp("table", "drop-windows", "t", "--window", "0", "--yes", "--later-rows-too")
}
