package node

import (
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/segstore"
)

func TestALeaderWhoseReadsHangSaysSoAndHandsOver(t *testing.T) {
	var disks [4]sync.RWMutex
	c := pagingCluster(t, 3, func(n *testNode) {
		n.cfg.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, segstore.Suffix) {
				disks[n.member.Id].RLock()
				defer disks[n.member.Id].RUnlock()
			}
			return nil
		}))
	})
	leader, _ := c.roles()
	piece, err := leader.Node.member.Load().shard(0).segments.Receive(segment.Info{ID: 1, Bytes: 1}, []byte{0})
	must(t, err)
	disk := &disks[leader.member.Id]
	mend := sync.OnceFunc(disk.Unlock)
	disk.Lock()
	defer mend()
	go func() { _, _ = piece.ReadAt(make([]byte, 1), 0) }()
	c.eventually("it has handed over", func() bool {
		return strings.Contains(leader.Unfit(), "a read of its disk") && !leader.Leads(0)
	})
	if leader.Node.member.Load().balancer.Self().DiskWait < unfitAfter {
		t.Error("the balancer may give the shard back")
	}
	mend()
	c.eventually("it is fit again", func() bool { return leader.Unfit() == "" })
}
