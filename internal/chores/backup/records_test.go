package backup_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

func (r *rig) pathsUnder(prefixes ...string) (paths []string) {
	for _, prefix := range prefixes {
		must(r.t, r.store.Walk(r.ctx, prefix, func(object s3store.Entry) { paths = append(paths, object.Path) }))
	}
	return paths
}

func TestAMoveSucceedsOnlyOnceTheNewStoreHasTheRecords(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	must(t, r.Client.CreateCredential(r.ctx, "leaked", tampv1.Role_ROLE_ADMIN, client.NewSecret()))
	r.tamp("backup", "create")
	r.tamp("credential", "revoke", "leaked")
	r.tamp("pause", r.createTables(1)[0], "--merging", "--deleting")
	r.tamp("export")
	records := r.pathsUnder("tamp/revocations/", "tamp/exports/")

	// The stamper cannot list the records there, and so does not write them again.
	moved := r.front(func(w http.ResponseWriter, req *http.Request) bool {
		prefix := req.URL.Query().Get("prefix")
		denied := strings.HasPrefix(prefix, "tamp/revocations/") || strings.HasPrefix(prefix, "tamp/exports/")
		if denied {
			w.WriteHeader(http.StatusForbidden)
		}
		return denied
	})
	for _, err := range r.store.Delete(r.ctx, records) {
		must(t, err)
	}
	r.tamp("config", "set", "--store-endpoint", moved)
	if got := r.pathsUnder("tamp/revocations/", "tamp/exports/"); len(got) != 2 || !slices.Equal(got, records) {
		t.Errorf("the store has %q, and had %q", got, records)
	}
}

func TestNoMemberAcknowledgesARevocationInTheWrongStore(t *testing.T) {
	r := start(t, local.Config{Nodes: 2, Shards: 1, Replicas: 1})
	must(t, r.Client.CreateCredential(r.ctx, "leaked", tampv1.Role_ROLE_ADMIN, client.NewSecret()))
	id := r.tamp("backup", "create")
	foreign := "tamp/stamps/" + id[:16] + "/0/00000000009000000000-0000000000000001"
	must(t, r.store.Put(r.ctx, foreign, strings.NewReader(""), 0))
	r.await("the shard to object to the store", func() bool {
		said, _ := run(r.ctx, "", "status")
		return strings.Contains(said, "did not write")
	})
	for _, address := range r.Addresses() {
		_, err := servertest.Dial(t, address).RevokeCredential(r.ctx, &tampv1.RevokeCredentialRequest{Name: "leaked"})
		if err == nil || !strings.Contains(err.Error(), "did not write") {
			t.Errorf("through %s the revocation gave %v", address, err)
		}
	}
}
