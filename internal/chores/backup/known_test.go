package backup_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/server/servertest"
)

func TestKnownBugAMoveFromAStoreThatIsDownLeavesARelativesExportedFiles(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	var down atomic.Bool
	r.tamp("config", "set", "--store-endpoint", r.front(func(w http.ResponseWriter, _ *http.Request) bool {
		refused := down.Load()
		if refused {
			w.WriteHeader(http.StatusForbidden)
		}
		return refused
	}))
	table := r.createTables(1)[0]
	r.write([]string{table}, 1)
	id, inherited, drill := r.tamp("backup", "create"), r.stored()[0], servertest.StartNode(t).Address
	r.tamp("init", drill, "--restore", id, "--store-endpoint", r.Settings.Store.Endpoint)
	other := r.otherStore()
	other.copyUnder("tamp/")
	_, err := run(r.ctx, `{"key": "a", "value": "b"}`, "put", table, "-c", drill)
	must(t, err)
	written := slices.DeleteFunc(r.stored(), func(path string) bool { return path == inherited })[0]
	r.tamp("pause", table, "--merging", "--deleting", "-c", drill)
	r.tamp("export", table, "-c", drill)
	r.wantFailure(written, other.move...)

	down.Store(true)
	var wrong error
	if _, err := run(r.ctx, "", other.move...); err == nil {
		wrong = errors.New("the cluster moved to a store that lacks an exported file")
	} else if !strings.Contains(err.Error(), "exported") {
		t.Fatal(err)
	}
	known.Bug(t, wrong)
}

func TestKnownBugARehearsedOverridesMoveBlocksItsOriginalsRestore(t *testing.T) {
	r := rehearseOverride(t)
	r.awaitTrouble(r.Nodes[0].Address, func(trouble string) bool { return trouble == stamp.ErrOverridden.Error() })
	other := r.otherStore()
	other.copyUnder("tamp/")
	r.tamp(other.move...)
	note := fmt.Sprintf("tamp/stamps/%016x/left-", r.backups()[0].ID.Cluster)
	r.await("the note", func() bool { return r.objectsUnder(note) > 0 })
	_, err := run(r.ctx, "", "init", servertest.StartNode(t).Address, "--restore", "latest", "--store-endpoint", r.Settings.Store.Endpoint)
	if err != nil && !strings.Contains(err.Error(), "has moved to another store") {
		t.Fatal(err)
	}
	known.Bug(t, err)
}

func TestKnownBugADrillsRecordOfAnInheritedExportRefusesAMoveFromAStoreThatIsDown(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	var down atomic.Bool
	r.tamp("config", "set", "--store-endpoint", r.front(func(w http.ResponseWriter, _ *http.Request) bool {
		refused := down.Load()
		if refused {
			w.WriteHeader(http.StatusForbidden)
		}
		return refused
	}))
	table := r.createTables(1)[0]
	r.tamp("pause", table, "--merging", "--deleting")
	r.tamp("export", table)
	r.tamp("init", servertest.StartNode(t).Address, "--restore", r.tamp("backup", "create"), "--store-endpoint", r.Settings.Store.Endpoint)
	r.await("the drill's record", func() bool { return r.objectsUnder("tamp/exports/") == 2 })
	other := r.otherStore()
	other.copyUnder("tamp/")
	down.Store(true)
	_, err := run(r.ctx, "", other.move...)
	if err != nil && !strings.Contains(err.Error(), "a related cluster has exported") {
		t.Fatal(err)
	}
	known.Bug(t, err)
}
