package backup_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAFullStoresBackupsAreListedAndDeletedThroughTheCluster(t *testing.T) {
	// Some members have no replica of the register.
	r := start(t, local.Config{Nodes: 3, Replicas: 1, Shards: 1})
	var full atomic.Bool
	front := r.front(func(w http.ResponseWriter, req *http.Request) bool {
		refused := full.Load() && req.Method == http.MethodPut
		if refused {
			_, _ = io.Copy(io.Discard, req.Body)
			w.WriteHeader(http.StatusInsufficientStorage)
		}
		return refused
	})
	r.tamp("config", "set", "--store-endpoint", front)
	lost, unwanted, unrecorded, kept := r.tamp("backup", "create"), r.tamp("backup", "create"), r.tamp("backup", "create"), r.tamp("backup", "create")
	full.Store(true)

	r.remove(r.store, r.pathsUnder("tamp/backups/"+lost)...)
	r.wantFailure("its files stay", "backup", "delete", unrecorded, "--store-endpoint", front)
	for _, address := range r.Addresses() {
		if listed := r.tamp("backup", "list", "-c", address); strings.Count(listed, "missing, and holds its files") != 2 {
			t.Errorf("the backups are:\n%s", listed)
		}
	}
	r.wantFailure("give its id and --yes", "backup", "delete", lost)
	for i, id := range []string{lost, unwanted, unrecorded} {
		r.tamp("backup", "delete", id, "--yes", "-c", r.Addresses()[i])
	}
	if err := r.Client.GiveUpBackup(r.ctx, kept); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
		t.Errorf("giving up a backup that the store has gave %v", err)
	}
	if held, err := r.Client.HeldBackups(r.ctx); len(held) != 1 || held[0] != kept {
		t.Errorf("the cluster holds %v, %v", held, err)
	}
}
