package disaster

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

// oldFile stores an sstable with the value "old" outside the root. It returns a function that gives a table's manifest of that.
func (r *rig) oldFile() (manifestOf func(table string) string) {
	const path = "old/1.sst"
	r.add(r.createTable("seed"), "k", "old")
	original := r.liveFiles("seed")[0]
	data := r.store.contents(original)[original]
	r.store.put(contents{path: data})
	return func(table string) string {
		return fmt.Sprintf(`{"spec":{"name":%[1]q,"format":"sstable","merge_rule":"MERGE_RULE_APPEND_ONLY"}}
{"table":%[1]q,"files":[{"path":%q,"bytes":%d,"rows":1,"min_key_text":"k","max_key_text":"k"}]}
`, table, path, len(data))
	}
}

// restoreWithout restores a cluster of two shards, of which one has not saved its part of some changes.
func (r *rig) restoreWithout(shard uint32, changes func()) {
	r.t.Helper()
	r.tamp("backup", "create")
	links := regexp.MustCompile(fmt.Sprintf(`/chain/[0-9a-f]{16}/0*%d/`, shard))
	r.store.watch(func(req *http.Request) bool { return req.Method == http.MethodPut && links.MatchString(req.URL.Path) })
	changes()
	// This change is answered only once its shard has saved it.
	marker := "marker"
	for rules.ShardOf(marker, 2) == shard {
		marker += "s"
	}
	_, err := r.client().AlterTable(r.ctx, &tampv1.AlterTableRequest{Table: r.createTable(marker), Exported: new(false)})
	must(r.t, err)
	r.takeDisks()
	r.store.unblock()
	r.boot(nil)
	r.tamp(r.restore("latest", r.store)...)
	r.tamp("resume", "--all", "--deleting")
}

func (r *rig) wantError(err error, text string) {
	r.t.Helper()
	if !strings.Contains(fmt.Sprint(err), text) {
		r.t.Fatalf("got %v; want an error with %q", err, text)
	}
}

func TestAnImportThatOnlyItsTablesShardHasLostCanBeRepeated(t *testing.T) {
	t.Parallel()
	for shard := range uint32(2) {
		t.Run(fmt.Sprint("into shard ", shard), func(t *testing.T) {
			r := start(t, local.Config{Nodes: 1, Shards: 2})
			manifestOf := r.oldFile()
			r.restoreWithout(1, func() { must(t, r.importText(manifestOf(tableIn(1)))) })
			r.createTables(8) // One takes the lost table's id.
			must(t, r.importText(manifestOf(tableIn(shard))))
			r.wantValues(tableIn(shard), "old")
			r.wantError(r.importText(manifestOf(tableIn(1-shard))), "already imported")
		})
	}
}

func TestAPathStaysTakenThoughItsReservationIsLost(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	manifestOf := r.oldFile()
	r.restoreWithout(0, func() { must(t, r.importText(manifestOf(tableIn(1)))) })
	r.wantError(r.importText(manifestOf(tableIn(0))), "already imported")
}

func TestAnObjectThatARestoreGivesToTwoTablesIsNeverUnneeded(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	manifestOf, wrong := r.oldFile(), tableIn(1)
	must(t, r.importText(manifestOf(wrong)))
	r.restoreWithout(1, func() {
		must(t, r.importText(manifestOf(wrong), "--undo"))
		must(t, r.importText(manifestOf(tableIn(0))))
	})
	r.tamp("table", "drop", wrong, "--yes")
	r.awaitNoGarbage()
	if listed := r.tamp("unneeded"); listed != "" {
		t.Errorf("a live file is listed as unneeded: %s", listed)
	}
}

// importWith calls meanwhile once, at the first news of a step.
func (r *rig) importWith(o tableops.ImportOptions, at tableops.Step, meanwhile func()) error {
	reached, resumed, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	pause := sync.OnceFunc(func() { close(reached); <-resumed })
	o.Progress = func(step tableops.Step, _, _ int) {
		if step == at {
			pause()
		}
	}
	cluster := tableops.Cluster{Client: r.client(), Timeout: patience}
	go func() {
		_, err := cluster.Import(r.ctx, o)
		ended <- err
	}()
	select {
	case <-reached:
		meanwhile()
		close(resumed)
	case err := <-ended:
		r.t.Fatalf("the import ended early: %v", err)
	}
	return <-ended
}

func TestAnImportDoesNotGoOnInARestoredCluster(t *testing.T) {
	const files = 2001 // Two requests.
	r := start(t, oneNode)
	r.createTable("t")
	var manifest strings.Builder
	for i := range files {
		fmt.Fprintf(&manifest, `{"table":"t","files":[{"path":"old/%d","bytes":1,"rows":1,"min_key_text":"k","max_key_text":"k"}]}`+"\n", i)
	}
	r.tamp("backup", "create")
	r.store.blockChain()
	r.wantError(r.importWith(tableops.ImportOptions{Manifest: strings.NewReader(manifest.String()), SkipStoreCheck: true}, tableops.StepImport, func() {
		r.takeDisks()
		r.store.unblock()
		r.boot(nil)
		r.tamp(r.restore("latest", r.store)...)
	}), "may have lost part of it")
	must(t, r.importText(manifest.String(), "--no-check-store"))
	if table, err := r.client().GetTable(r.ctx, "t"); table.GetFiles() != files {
		t.Errorf("the table has %d files (%v)", table.GetFiles(), err)
	}
}

func TestAnImportAddsNoFileThatItCheckedInTheOldStore(t *testing.T) {
	r := start(t, oneNode)
	manifest := r.oldFile()("t")
	other := r.store.copy()
	r.wantError(r.importWith(tableops.ImportOptions{Manifest: strings.NewReader(manifest)}, tableops.StepCheckStore, func() { r.tamp(other.move()...) }), "the store has moved")
	other.put(r.store.contents("old/"))
	must(t, r.importText(manifest))
	r.wantValues("t", "old")
}

func TestASalvageWaitsForTheImportThatItsWritesFollowed(t *testing.T) {
	r := start(t, oneNode)
	manifest := r.oldFile()("t")
	r.tamp("table", "create", "t", "--append-only")
	r.loseTo(func() {
		must(t, r.importText(manifest))
		r.add("t", "z", "new")
	}, func() {})
	if _, err := r.run("", "salvage"); err == nil {
		t.Error("the salvage did not stop")
	}
	must(t, r.importText(manifest))
	r.tamp("salvage")
	r.wantValues("t", "old", "new")
}

func TestAWriterDoesNotShutOutTheRepeatOfAnImportThatATakeoverLost(t *testing.T) {
	r := start(t, oneNode)
	manifest := r.oldFile()("t")
	r.tamp("table", "create", "t", "--append-only")
	r.tamp("table", "create", "unwanted", "--append-only")
	unwanted := strings.NewReplacer(`"t"`, `"unwanted"`, "old/1", "old/2").Replace(manifest)
	r.loseTo(func() {
		must(t, r.importText(manifest))
		must(t, r.importText(unwanted, "--no-check-store"))
	}, func() {})
	for _, table := range []string{"t", "unwanted"} {
		_, err := r.client().BeginIngest(r.ctx, table)
		r.wantError(err, "part-way through an import")
	}
	must(t, r.importText(manifest))
	r.add("t", "z", "new")
	r.wantValues("t", "old", "new")

	onlySpec, _, _ := strings.Cut(unwanted, "\n")
	must(t, r.importText(onlySpec))
	r.add("unwanted", "z", "new")
	r.wantValues("unwanted", "new")
}

// Nothing that is left knows of the import.
func TestKnownBugAWriterShutsOutTheRepeatOfAnImportThatARestoreLost(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	table := tableIn(1)
	manifest := r.oldFile()(table)
	r.tamp("table", "create", table, "--append-only")
	r.restoreWithout(1, func() { must(t, r.importText(manifest)) })
	r.add(table, "z", "new")
	refusal := r.importText(manifest)
	if refusal != nil {
		r.wantError(refusal, "has been written to")
	}
	known.Bug(t, refusal)
}
