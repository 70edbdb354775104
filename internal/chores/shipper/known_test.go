package shipper_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/proof/known"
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
		if !slices.Contains(c.Status(0).GetDiverged(), leader) {
			c.T.Error("the damaged member is not named")
		}
		c.WantFiles(kept, files...)
		var wrong error
		if chainOf(c).Late {
			wrong = errors.New("nothing is saved to the store")
		}
		known.Bug(c.T, wrong)
	})
}

// Nothing tells this orphan from the upload of TestAClusterThatFindsARollbackKeepsWhatAnImageAcknowledged.
func TestKnownBugAnOrphanFromBeforeARollbackWaitsForAnOperator(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		orphan := c.Upload(c.Do(c.BeginIngest()), 1)
		earlier := c.Store.Copy()
		c.Do(orphan.Release)
		time.Sleep(aWhile)
		c.WantFiles(deleted, orphan.Path)
		c.Store.Mount(earlier)
		c.Ingest(1) // An idle shard sweeps seldom.
		time.Sleep(aWhile)
		var wrong error
		if len(c.Store.Paths(orphan.Path)) > 0 && c.Status(c.Shard).GetEarlierUploads() == 1 {
			wrong = errors.New("a sweep has counted the orphan, and left it")
		}
		known.Bug(c.T, wrong)
	})
}

func TestKnownBugAfterAColdStartAVerySlowStoreHasACommitLate(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 3}, func(c onebox.Table) {
		c, _ = commitAfterAColdStart(c, 1500*time.Millisecond)
		settled := chainOf(c).GetSettledLink()
		time.Sleep(12 * time.Second)
		var wrong error
		if chainOf(c).GetSettledLink() == settled {
			wrong = errors.New("no link has followed the commit")
		}
		known.Bug(c.T, wrong)
	})
}

// A worker's look returns only names, so the members cannot see that this object is no link.
func TestKnownBugAStrayWithALinksNameEndsTheLeaseWhileOnlyWorkersReachTheStore(t *testing.T) {
	var first atomic.Pointer[onebox.Cluster]
	inCluster(t, withAWorker(threeMembers, &first), func(c onebox.Table) {
		first.Store(c.Cluster)
		time.Sleep(aWhile)
		c.CutOff(true)
		wantService(c, 2*storeLease)
		stray := folderOf(c).Prefix() + "0000000000000fff-0000000000000001-00000001"
		c.Store.Edit(func(d onebox.Disk) { d[stray] = []byte("not a link") })
		var wrong error
		if servesFor(c) < time.Minute {
			wrong = errors.New("the cluster has stopped serving: " + chainOf(c).GetNoStoreLease())
		}
		c.CutOff(false)
		time.Sleep(storeLease)
		wantService(c, 2*storeLease)
		known.Bug(c.T, wrong)
	})
}

// See journal/a-store-that-restarts-empty.md.
func TestKnownBugAnUploadToAWrongStoreIsAcknowledgedUntilTheNextLook(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		c.Ingest(1)
		time.Sleep(aWhile)
		lease := c.Do(c.BeginIngest())
		c.Store.Mount(onebox.Disk{})
		var wrong error
		if acknowledges(c, c.Upload(lease, 1)) {
			wrong = errors.New("a file that the cluster's store lacks was acknowledged")
		}
		known.Bug(c.T, wrong)
	})
}
