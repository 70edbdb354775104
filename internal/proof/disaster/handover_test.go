package disaster

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestFilesThatWereHandedOverArePromisedToNobodyElse(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	tables := r.createTables(2)
	for _, table := range tables {
		r.write(table, 1, 2)
	}
	backup, clone := r.tamp("backup", "create"), r.spare()
	r.export(tables[0])
	const why = "an importer may delete its files"
	r.wantFailure(why, cloneOnto(clone)...)
	r.wantFailure(why, "export", "--backup", backup)
	for _, uses := range []*tampv1.BackupUses{{Exported: true}, {Clones: []uint64{7}}} { // So earlier releases ask.
		r.wantError(r.client().KeepBackup(r.ctx, &tampv1.KeepBackupRequest{Id: backup, Uses: uses}), why)
	}
	if list := r.tamp("backup", "list"); strings.Contains(list, "exported") || strings.Contains(list, "cloned") {
		t.Errorf("a refused command keeps a backup:\n%s", list)
	}
	r.tamp("export", "--backup", backup, tables[1])
	r.tamp(cloneOnto(clone, "--allow-missing")...)
	r.takeDisks()
	r.wantFailure(why, r.store.alone("export", "--backup", backup, "--accept-data-loss")...)
}
