package node

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/remains"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ingestFiles adds so many runs, to the same few cells in turn.
func (c *testCluster) ingestFiles(n *testNode, runs int) {
	c.t.Helper()
	begun := c.log(n, &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: c.acknowledged[0]}}})
	req := &tampv1.CommitRequest{Token: begun.GetLease().GetToken()}
	prefix := rules.Prefix(begun.GetRoot(), wire.TableID(begun.GetTableId()), req.Token)
	for i := range runs {
		file := &tampv1.File{Path: fmt.Sprint(prefix, i), Bytes: 1, Rows: 1, MinKey: []byte("k"), MaxKey: []byte("k"), Blob: make([]byte, 80)}
		req.Runs = append(req.Runs, &tampv1.Run{Window: int64(i % filesPerImport), Files: []*tampv1.File{file}})
	}
	o := c.log(n, &wire.Command{Op: &wire.Command_Result{Result: new(rules.Packer).Pack(req)}})
	if o.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
		c.t.Fatal(o)
	}
}

// sweep deletes the pieces that a node believes it can do without.
func (c *testCluster) sweep(n *testNode) {
	for range 5 {
		runtime.GC()
		must(c.t, n.Node.member.Load().shard(0).segments.Sweep())
	}
}

// Opening a snapshot moves its slabs' runs into the tree, so the state frees pages that the snapshot still needs.
func TestASnapshotKeepsThePiecesThatOpeningItFrees(t *testing.T) {
	for opener, members := range map[string]uint32{"a start": 1, "a copy": 3} {
		t.Run(opener, func(t *testing.T) {
			c := pagingCluster(t, members, func(n *testNode) { n.cfg.SnapshotFloor, n.cfg.CatalogMemoryBytes = 128<<10, 0 })
			n := c.nodes[0]
			c.ingestFiles(n, 6*filesPerImport) // So many go straight to the tree.
			for _, each := range c.nodes {
				c.checkFiles(each, 6)
				c.saveImports(each)
			}
			c.ingestFiles(n, filesPerImport)
			c.saveImports(n)
			if c.crash(n); members > 1 {
				c.wipe(n)
			}
			for range 2 {
				c.start(n)
				c.checkFiles(n, 7)
				c.sweep(n)
				c.crash(n)
				must(t, remains.Check(n.cfg.DataDir))
			}
		})
	}
}
