package shipper_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
)

func TestKnownBugNothingBreaksATieOfReplicasOnceTheChainIsGone(t *testing.T) {
	inCluster(t, threeMembers, func(c onebox.Table) {
		files, leader := c.Ingest(2), c.Leader(0)
		third := leader%3 + 1
		time.Sleep(10 * time.Second)
		c.Crash(third)
		damage(c, leader)
		c.Store.Edit(func(d onebox.Disk) {
			maps.DeleteFunc(d, func(path string, _ []byte) bool { return strings.HasPrefix(path, "tamp/chain/") })
		})
		time.Sleep(aWhile)
		if status := chainOf(c); !status.Late || !slices.Contains(c.Status(0).GetDiverged(), leader) {
			t.Errorf("the shard says %v. If it ships again, the bug is gone", status)
		}
		c.WantFiles(kept, files...)
	})
}
