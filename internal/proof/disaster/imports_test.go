package disaster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// manifestFromElsewhere hands over tables of another root, at least one for each shard. It also returns their names.
func (r *rig) manifestFromElsewhere() (manifest string, tables []string) {
	source := r.spare()
	source.tamp(r.store.alone("init", source.addresses[0], "--root", "old")...)
	tables = source.createTables(4)
	for _, table := range tables {
		source.write(table, 1, 2)
	}
	return source.handOverAll(), tables
}

func (o operator) handOverAll() string {
	o.tamp("pause", "--all", "--merging", "--deleting")
	return o.tamp("export") + "\n"
}

func (r *rig) importText(manifest string, flags ...string) error {
	_, err := r.run(manifest, append([]string{"import", "-"}, flags...)...)
	return err
}

func (r *rig) goBackTo(backup string) {
	r.t.Helper()
	r.awaitShipped()
	r.takeDisks()
	r.boot(nil)
	r.tamp(r.restore(backup, r.store)...)
}

func TestARestoreForgetsLaterImports(t *testing.T) {
	t.Parallel()
	for _, existed := range []bool{false, true} {
		t.Run(fmt.Sprint("the tables existed: ", existed), func(t *testing.T) {
			r := start(t, local.Config{Nodes: 1, Shards: 2})
			manifest, tables := r.manifestFromElsewhere()
			if existed {
				r.createTables(len(tables))
			}
			before := r.tamp("backup", "create")
			must(t, r.importText(manifest))
			for _, table := range tables {
				r.write(table, 3, 3)
			}
			after := r.tamp("backup", "create")
			r.goBackTo(before)
			r.goBackTo(after)
			for _, table := range tables {
				r.wantRows(table, 3)
			}
			r.goBackTo(before)
			must(t, r.importText(manifest))
			for _, table := range tables {
				r.wantRows(table, 2)
			}
		})
	}
}

func TestARestoreOffersNoObjectOfALaterImportForDeletion(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	manifest, _ := r.manifestFromElsewhere()
	r.createTables(2)
	before := r.tamp("backup", "create")
	must(t, r.importText(manifest))
	r.goBackTo(before)
	r.dropAll()
}

func TestARestoreFreesThePathsOfLaterImportsUnlessTheyWereExported(t *testing.T) {
	t.Parallel()
	for _, exported := range []bool{false, true} {
		t.Run(fmt.Sprint("exported: ", exported), func(t *testing.T) {
			r := start(t, local.Config{Nodes: 1, Shards: 2})
			manifest, tables := r.manifestFromElsewhere()
			r.createTables(2)
			before := r.tamp("backup", "create")
			must(t, r.importText(manifest))
			var paths []string
			for _, table := range tables {
				paths = append(paths, r.liveFiles(table)[0])
			}
			if exported {
				r.handOverAll()
			}
			r.goBackTo(before)
			cluster := r.client()
			for _, path := range paths {
				run := &tampv1.Run{Files: []*tampv1.File{{Path: path, Bytes: 1, Rows: 1}}}
				for _, other := range []string{"a", "b", "c", "d"} {
					_, err := cluster.Import(r.ctx, &tampv1.ImportRequest{Table: other, Runs: []*tampv1.Run{run}, DryRun: true})
					if exported && !strings.Contains(fmt.Sprint(err), "already imported") || !exported && err != nil {
						t.Errorf("an import of %s into %s gave %v", path, other, err)
					}
				}
			}
		})
	}
}

func TestARestoreBringsBackAnImportThatWasUndone(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	manifest, tables := r.manifestFromElsewhere()
	must(t, r.importText(manifest))
	backup := r.tamp("backup", "create")
	must(t, r.importText(manifest, "--undo"))
	must(t, r.importText(manifest))
	r.goBackTo(backup)
	r.dropAll()
	must(t, r.importText(manifest))
	for _, table := range tables {
		r.wantRows(table, 2)
	}
}
