package node

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// inOutage returns three nodes that have saved some snapshots. Nothing ships their log, so their store lacks all of it.
func inOutage(t *testing.T) (c *testCluster, diskShort *atomic.Bool) {
	c, diskShort = emptyCluster(t, 3, 1, 3), &atomic.Bool{}
	c.genesis.Settings = &tampv1.Settings{Store: &tampv1.Store{Endpoint: "http://store.invalid", Bucket: "b"}, ShipEveryMs: 200}
	c.genesis.Settings.StoreLeaseMs = new(uint64(0)) // Nothing renews it here either.
	for _, n := range c.nodes {
		n.cfg.SnapshotFloor = 1000 // So that little log is kept for others to copy.
		n.cfg.diskSpace = func() (size, free uint64) {
			if diskShort.Load() {
				return 1 << 40, 1 << 29
			}
			return 1 << 40, 1 << 39
		}
	}
	for _, n := range c.found().nodes {
		c.lengthenTrail(n)
	}
	return c, diskShort
}

func (c *testCluster) lengthenTrail(n *testNode) {
	c.write(n, 20)
	h, err := n.hosting(0)
	must(c.t, err)
	want := n.Status().Shards[0].Snapshots + 3
	c.eventually("snapshots are saved", func() bool {
		c.write(n, 20)
		must(c.t, h.call(c.t.Context(), func(time.Duration) { h.shard.Replica().SaveSnapshotSoon() }))
		return n.Status().Shards[0].Snapshots >= want
	})
}

// checkTrail requires what a node keeps apart from its catalog to make everything acknowledged.
func (c *testCluster) checkTrail(n *testNode) {
	c.t.Helper()
	c.check(n)
	h, err := n.hosting(0)
	must(c.t, err)
	state := shard.NewState(c.genesis, 0, segment.NewMemory(), legacy.Opener{})
	replay := func(part *wire.Unshipped) error {
		for _, entry := range part.GetEntries() {
			if _, err := state.Replay(entry); err != nil {
				return err
			}
		}
		return nil
	}
	must(c.t, h.call(c.t.Context(), func(time.Duration) {
		file, logged := h.shard.Replica().SinceSnapshot(h.shard.Replica().Place())
		if err = h.trailOf(file)(replay); err == nil {
			err = replay(&wire.Unshipped{Entries: logged()})
		}
	}))
	for _, name := range c.acknowledged {
		if state.Current().Reader().Table(name) == nil {
			c.t.Fatalf("without its catalog, %s would lose %s (%v)", n.member.Name, name, err)
		}
	}
}

func (c *testCluster) replaceDisk(n *testNode) {
	c.crash(n)
	must(c.t, os.RemoveAll(n.cfg.DataDir))
	c.reboot(n)
	c.start(n)
	c.check(n)
}

func TestAShortDiskKeepsTheLogThatTheStoreLacks(t *testing.T) {
	c, diskShort := inOutage(t)
	diskShort.Store(true)
	for _, n := range c.nodes {
		c.eventually("the shortage shows", func() bool { return n.reserves.Load().shortage != nil })
		h, err := n.hosting(0)
		must(t, err)
		h.sweepSegments(false)
		c.checkTrail(n)
	}
	c.eventually("jobs wait too", func() bool {
		leader, _ := c.roles()
		return strings.Contains(leader.Status().GetShards()[0].GetThrottled(), "keeps the changes that have not reached the store")
	})
}

func TestACopyBringsTheLogThatTheStoreLacks(t *testing.T) {
	c, _ := inOutage(t)
	for _, n := range c.nodes {
		c.replaceDisk(n)
		c.checkTrail(n)
		c.lengthenTrail(n)
	}
	c.crash(c.nodes[0])
	c.start(c.nodes[0])
	c.checkTrail(c.nodes[0])
}

func TestADonorWhoseTrailIsDamagedStillGivesItsState(t *testing.T) {
	c, _ := inOutage(t)
	for _, n := range c.nodes[1:] {
		c.damage(n, "shard-0/*-*.annex")
	}
	c.replaceDisk(c.nodes[0])
	c.write(c.nodes[0], 1)
}

func annexesOf(n *testNode) []string {
	paths, _ := filepath.Glob(filepath.Join(n.cfg.DataDir, "shard-0", "*.annex"))
	return paths
}

func TestADonorsTrailTakesTheRoomOfTheRecipientsOwn(t *testing.T) {
	c, _ := inOutage(t)
	c.needMarkers()
	away := c.nodes[2]
	c.crash(away)
	c.lengthenTrail(c.nodes[0])
	c.lengthenTrail(c.nodes[1])
	c.crash(c.nodes...) // They forget the entries that were kept in memory for it.
	own := annexesOf(away)
	away.cfg.diskSpace = func() (size, free uint64) {
		arriving, _ := filepath.Glob(filepath.Join(away.cfg.DataDir, "shard-0", "*.annex.partial"))
		left := annexesOf(away)
		if len(arriving) > 0 && len(slices.DeleteFunc(left, func(path string) bool { return !slices.Contains(own, path) })) > 1 {
			return 1 << 40, 0
		}
		return 1 << 40, 1 << 39
	}
	c.start(c.nodes...)
	c.checkTrail(away)
}

func TestAnAnnexThatDoesNotFitGivesWayToALaterOne(t *testing.T) {
	c, _ := inOutage(t)
	n := c.nodes[0]
	c.crash(n)
	var tooLarge atomic.Value
	n.cfg.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileWrite || !strings.Contains(op.Path, ".annex") {
			return nil
		}
		if tooLarge.CompareAndSwap(nil, op.Path); tooLarge.Load() == op.Path {
			return syscall.ENOSPC
		}
		return nil
	}))
	c.start(n)
	c.check(n)
	c.lengthenTrail(n)
	c.checkTrail(n)
}

// mendedAfter damages a node's snapshot, beside some other harm, and waits until it has another's.
func (c *testCluster) mendedAfter(n *testNode, harm func()) {
	c.check(n)
	c.crash(n)
	harm()
	c.damage(n, "shard-0/*.snapshot")
	c.start(n)
	c.check(n)
}

func (c *testCluster) removeTrail(n *testNode) {
	for _, path := range annexesOf(n) {
		must(c.t, os.Remove(path))
	}
}

// shortenTrail leaves a node one that can be read, but lacks its start.
func (c *testCluster) shortenTrail(n *testNode) {
	c.crash(n)
	c.removeTrail(n)
	c.start(n)
	c.lengthenTrail(n)
}

func TestACopyMendsTheTrailToo(t *testing.T) {
	c, _ := inOutage(t)
	c.needMarkers()
	rotten, emptied, shortened := c.nodes[0], c.nodes[1], c.nodes[2]
	c.mendedAfter(rotten, func() { c.damage(rotten, "shard-0/*.annex") })
	c.checkTrail(rotten)
	c.mendedAfter(emptied, func() { c.removeTrail(emptied) })
	c.checkTrail(emptied)
	c.shortenTrail(shortened)
	c.mendedAfter(shortened, func() {})
	c.checkTrail(shortened)
}

func TestAMendedReplicaKeepsATrailThatIsLongerThanTheDonors(t *testing.T) {
	c, _ := inOutage(t)
	c.needMarkers()
	c.shortenTrail(c.nodes[1])
	c.shortenTrail(c.nodes[2])
	c.mendedAfter(c.nodes[0], func() {})
	c.checkTrail(c.nodes[0])
}
