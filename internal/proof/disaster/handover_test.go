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

func TestABackupLendsNoTableThatWasHandedOverAndThenDropped(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	tables := r.createTables(2)
	for _, table := range tables {
		r.write(table, 1, 1)
	}
	backup, clone := r.tamp("backup", "create"), r.spare()
	r.export(tables[0])
	r.tamp("resume", tables[0], "--deleting", "--exported")
	r.tamp("table", "drop", tables[0], "--yes")
	const why = "an importer may delete its files"
	r.wantFailure(why, "export", "--backup", backup)
	r.wantFailure(why, cloneOnto(clone, "--backup", backup)...)
	r.tamp("export", "--backup", backup, tables[1])
	r.tamp(cloneOnto(clone, "--backup", r.tamp("backup", "create"))...)
}

func TestARemovalAsksAboutImportedOriginalsThatAreUnneeded(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	source := r.importer("source", r.handOver())
	source.write(source.createTable("u"), 1, 2)
	source.tamp("pause", "u", "--merging", "--deleting")
	_, err := r.run(source.tamp("export", "u")+"\n", "import", "-")
	must(t, err)
	r.tamp("resume", "u")
	r.merge("u")
	r.await("the originals to be unneeded", func() bool { return strings.Contains(r.tamp("unneeded"), "source/") })
	r.wantFailure("last copy of its rows", "table", "remove-file", "u", r.liveFiles("u")[0], "--yes")
}
