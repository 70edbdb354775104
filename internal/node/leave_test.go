package node

import (
	"os"
	"path/filepath"
	"testing"
)

func (c *testCluster) stopCleanly(n *testNode) {
	must(c.t, n.Close())
	c.crash(n)
}

func TestTwoOfThreeGoOnWhileTheirPodsAreRecreated(t *testing.T) {
	c := emptyCluster(t, 3, 4, 3).found()
	c.write(c.nodes[0], 8)
	c.check(c.nodes...)
	c.crash(c.nodes[2])
	for _, n := range []*testNode{c.nodes[1], c.nodes[0], c.nodes[1]} {
		c.stopCleanly(n)
		c.reboot(n)
		c.start(n)
		c.write(n, 8)
		c.check(c.nodes[:2]...)
	}
}

func TestAFolderFromACleanStopWaitsOnceItsMemberHasRunAgain(t *testing.T) {
	c := threeNodes(t)
	n, copied := c.nodes[1], filepath.Join(t.TempDir(), "copy")
	c.check(c.nodes...)
	c.crash(c.nodes[2])
	c.stopCleanly(n)
	must(t, os.CopyFS(copied, os.DirFS(n.cfg.DataDir)))
	c.start(n)
	c.write(n, 2)
	c.crash(n)
	n.cfg.DataDir = copied
	c.start(n)
	c.checkWaits(n, c.nodes[2])
	c.start(c.nodes[2])
	c.check(c.nodes...)
}
