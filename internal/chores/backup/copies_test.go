package backup_test

import (
	"os"
	"slices"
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

// stopForGood stops every node, and reboots its machine. The first few get copies of their folders, and the rest get none.
func (r *rig) stopForGood(copies int) {
	r.tamp("backup", "create")
	for i, node := range r.Nodes {
		r.await("the folder to be marked", func() bool {
			_, err := os.Stat(node.DataDir + "/home")
			return err == nil
		})
		must(r.t, node.Stop())
		must(r.t, os.RemoveAll(r.MarkerDir(i)))
		must(r.t, os.Mkdir(r.MarkerDir(i), 0o700))
		must(r.t, os.Rename(node.DataDir, node.DataDir+".original"))
		if i < copies {
			must(r.t, os.CopyFS(node.DataDir, os.DirFS(node.DataDir+".original")))
		}
	}
}

// awaitCopied waits until every shard of the first node says that it is a copy.
func (r *rig) awaitCopied() {
	r.await("every shard to find itself out", func() bool {
		status, _ := r.Client.NodeStatus(r.ctx, r.Nodes[0].Address)
		return len(status.GetShards()) > 0 && !slices.ContainsFunc(status.GetShards(), func(s *tampv1.ShardStatus) bool {
			return !strings.Contains(s.GetStoreTrouble(), "the data folders were copied")
		})
	})
}

func TestTheShardsThatAnEmptyMemberLeadsInACopyWaitForAnOperator(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Shards: 12})
	r.stopForGood(2)
	for _, node := range r.Nodes {
		must(t, node.Start(r.ctx))
	}
	r.awaitCopied()
	r.tamp("config", "set", "--accept-store")
	r.tamp("backup", "create")
}

func TestACopyOfOneShardsMembersWaitsForAnOperator(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Replicas: 1, Shards: 3})
	r.stopForGood(1)
	must(t, r.Nodes[0].Start(r.ctx))
	r.awaitCopied()
}
