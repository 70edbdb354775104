package shipper_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
)

func TestKnownBugALinkThatRotsGoesUnnoticedUntilTheNextCheckpoint(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		time.Sleep(20 * time.Second)
		rotten := folderOf(c).Prefix() + chainOf(c).SettledLink
		c.Store.Edit(func(d onebox.Disk) { d[rotten] = make([]byte, len(d[rotten])) })
		files := c.Ingest(1)
		time.Sleep(aWhile)
		if got := restorable(c); len(got) > 0 || len(chainOf(c).Faults) > 0 {
			t.Errorf("the bug is gone: the head has %v, and the shard says %v", got, chainOf(c))
		}
		time.Sleep(time.Hour)
		wantRestorable(c, files...)
	})
}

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
