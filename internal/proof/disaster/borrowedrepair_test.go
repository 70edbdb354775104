package disaster

import (
	"os"
	"path/filepath"
	"testing"
)

func TestARepairLeavesAnotherClustersFileAlone(t *testing.T) {
	r := start(t, oneNode)
	r.add(r.createTable("t"), "k", "own")
	r.add(r.createTable("other"), "k", "bad")
	path, other, copied := r.liveFiles("t")[0], r.liveFiles("other")[0], filepath.Join(t.TempDir(), "copy")
	// Such files have the same size and, since their blocks end with their own, the same checksum. This one is given no digest.
	r.store.put(contents{"old/1.sst": r.store.contents(path)[path]})
	must(t, os.WriteFile(copied, r.store.contents(other)[other], 0o600))
	r.tamp("table", "create", "imported")
	r.tamp("import", "--prefix", "old", "--table", "imported")
	backup := r.tamp("backup", "create")
	clone := r.emptyNodes(1)
	r.tamp(cloneOnto(clone.operator)...)
	for _, o := range []operator{clone.operator, r.importer("borrower", r.tamp("export", "imported", "--backup", backup))} {
		o.wantFailure("the cluster that owns it", "table", "replace-file", "imported", "old/1.sst", copied, "--yes")
		r.wantValues("imported", "own")
	}
	r.wantFailure("shows no damage", "table", "replace-file", "imported", "old/1.sst", copied, "--yes")
	r.wantValues("imported", "own")
	sound := r.store.contents(path)[path]
	r.store.put(contents{"old/1.sst": make([]byte, len(sound))})
	must(t, os.WriteFile(copied, sound, 0o600))
	r.tamp("table", "replace-file", "imported", "old/1.sst", copied, "--yes")
	r.wantValues("imported", "own")
}
