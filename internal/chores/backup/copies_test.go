package backup_test

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAnOriginalRefusesToListFilesThatItsCopyHasDeleted(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	tables := r.createTables(2)
	r.tamp("pause", "--all")
	r.write(tables, 1)
	id := r.tamp("backup", "create")
	listing, err := r.Client.List(r.ctx, &tampv1.ListFilesRequest{Table: tables[0]})
	must(t, err)
	gone := listing.Runs[0].Files[0].Path
	must(t, r.store.Delete(r.ctx, []string{gone})[gone])
	must(t, r.store.Put(r.ctx, "tamp/stamps/"+id[:16]+"/0/00000000000009000000-0000000000000001", strings.NewReader(""), 0))

	list := func(req *tampv1.ListFilesRequest) error {
		_, err := r.Client.List(r.ctx, req)
		return err
	}
	r.await("the original to find the copy's stamp", func() bool { return list(&tampv1.ListFilesRequest{Table: tables[0]}) != nil })
	for _, follow := range []bool{false, true} {
		err := list(&tampv1.ListFilesRequest{Table: tables[0], Follow: follow})
		if !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) || !strings.Contains(err.Error(), "a copy of this cluster") || !strings.Contains(err.Error(), gone) {
			t.Errorf("the listing gave %v", err)
		}
	}
	r.checkRows(tables[1], 1)
	r.wantFailure("cannot be read", "verify")
	r.tamp("config", "set", "--accept-store")
	must(t, list(&tampv1.ListFilesRequest{Table: tables[0]}))
}
