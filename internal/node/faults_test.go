package node

import (
	"bytes"
	"errors"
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

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/wire"
)

func (c *testCluster) wipe(n *testNode) {
	c.crash(n)
	must(c.t, os.RemoveAll(n.cfg.DataDir))
}

// snapshotting makes every node save snapshots and trim its log after a few writes.
func (c *testCluster) snapshotting() *testCluster {
	for _, n := range c.nodes {
		n.cfg.SnapshotFloor, n.cfg.segmentBytes = 1<<10, 4<<10
	}
	return c
}

func (c *testCluster) writeUntilSnapshots(n *testNode, snapshots uint64) {
	c.t.Helper()
	want := n.Status().Shards[0].Snapshots + snapshots
	c.eventually("snapshots are saved", func() bool {
		c.write(n, 20)
		return n.Status().Shards[0].Snapshots >= want
	})
}

// damage overwrites the start of the files of a stopped node that match a pattern.
func (c *testCluster) damage(n *testNode, pattern string) {
	c.t.Helper()
	paths, err := filepath.Glob(filepath.Join(n.cfg.DataDir, pattern))
	if len(paths) == 0 {
		c.t.Fatalf("no file matches %s: %v", pattern, err)
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		must(c.t, err)
		copy(data, "rubbish, rubbish")
		must(c.t, os.WriteFile(path, data, 0o600))
	}
}

func TestTwoOfThreeResumeAfterProcessCrashes(t *testing.T) {
	c := threeNodes(t)
	c.needMarkers()
	c.write(c.nodes[0], 10)
	c.check(c.nodes...)
	c.crash(c.nodes...)
	c.start(c.nodes[1:]...)
	c.check(c.nodes[1:]...)
	c.write(c.nodes[1], 10)
}

func TestPowerCutOfAllWaitsForEveryMemberThenResumes(t *testing.T) {
	c := emptyCluster(t, 3, 1, 3).snapshotting()
	for _, n := range c.nodes {
		n.cfg.fs = vfs.NewCrashableMem()
	}
	c.found().writeUntilSnapshots(c.nodes[0], 2)
	for _, n := range c.nodes {
		n.cfg.fs = n.cfg.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		c.reboot(n)
	}
	c.crash(c.nodes...)
	c.start(c.nodes[:2]...)
	c.checkWaits(c.nodes[0], c.nodes[2])
	c.start(c.nodes[2])
	c.check(c.nodes...)
}

func TestOverrideResumesWithoutADeadMember(t *testing.T) {
	c := threeNodes(t)
	c.write(c.nodes[0], 10)
	c.check(c.nodes...)
	c.crash(c.nodes...)
	c.reboot(c.nodes[0])
	c.reboot(c.nodes[1])
	c.start(c.nodes[:2]...)
	c.checkWaits(c.nodes[0], c.nodes[2])
	must(t, c.nodes[0].Override(t.Context()))
	c.write(c.nodes[1], 10)
	c.check(c.nodes[:2]...)
	if c.nodes[0].Status().Shards[0].Incarnation == c.genesis.Incarnation {
		t.Error("the override kept the incarnation")
	}
}

func TestADoorFollowsAnOverrideFromDisksThatMissedAnEarlierOne(t *testing.T) {
	c := emptyCluster(t, 4, 1, 3).found()
	holders, bystander := c.nodes[:3], c.nodes[3]
	c.write(bystander, 10)
	c.check(holders...)
	c.crash(holders...)

	// One override's random step cannot take the disks past this term.
	missed := recovery.OverrideTerm(recovery.OverrideTerm(0, 4095), 0)
	d := bystander.Node.member.Load().door
	reportOfMissed := func(now time.Duration) { d.door.Report(now, holders[2].member.Id, &wire.Report{Term: missed}) }
	d.mailbox.post(reportOfMissed)
	c.eventually("the door has heard the first override", func() bool { return d.heardTerms()[0] == missed })

	c.reboot(holders[0])
	c.reboot(holders[1])
	c.start(holders[:2]...)
	c.checkWaits(holders[0], holders[2])
	must(t, holders[0].Override(t.Context()))
	c.check(holders[:2]...)
	if leader, _ := c.roles(); recovery.Timeline(leader.Status().Shards[0].Term) <= recovery.Timeline(missed) {
		t.Fatalf("the override's term is %d, and a door has heard %d", leader.Status().Shards[0].Term, missed)
	}
	c.write(bystander, 10)

	// The leader that was left behind does not draw the door back.
	d.mailbox.post(reportOfMissed)
	c.write(bystander, 10)
	c.check(holders[:2]...)
}

func TestWritesAfterASnapshotAndARestartSurviveTheNextRestart(t *testing.T) {
	c := emptyCluster(t, 1, 1, 1).snapshotting().found()
	n := c.nodes[0]
	c.writeUntilSnapshots(n, 2)
	for range 2 {
		c.crash(n)
		c.start(n)
		c.check(n)
		c.write(n, 1)
	}
}

func TestLaggingAndWipedReplicasCatchUpFromASnapshot(t *testing.T) {
	c := emptyCluster(t, 3, 1, 3).snapshotting().found()
	c.write(c.nodes[0], 1)
	c.check(c.nodes...)
	for _, stop := range []func(*testNode){func(n *testNode) { c.crash(n) }, c.wipe} {
		leader, others := c.roles()
		stop(others[0])
		c.writeUntilSnapshots(leader, 4)
		c.start(others[0])
		c.check(others[0])
		// What it copied must be on its disk, too.
		c.crash(others[0])
		c.start(others[0])
		c.check(others[0])
	}
}

func TestReplicasCatchUpFromIdleDonorsWhoseSnapshotsAreDamaged(t *testing.T) {
	c := emptyCluster(t, 3, 1, 3).snapshotting().found()
	c.write(c.nodes[0], 1)
	c.check(c.nodes...)
	for _, stop := range []func(*testNode){func(n *testNode) { c.crash(n) }, c.wipe} {
		leader, others := c.roles()
		stop(others[0])
		c.writeUntilSnapshots(leader, 4)
		c.check(leader, others[1])
		for _, donor := range []*testNode{leader, others[1]} {
			// While there are two, the older is about to be deleted.
			c.eventually("a donor has one snapshot, and it is damaged", func() bool {
				paths, _ := filepath.Glob(filepath.Join(donor.cfg.DataDir, "shard-0/*.snapshot*"))
				return len(paths) == 1 && os.Truncate(paths[0], 10) == nil
			})
		}
		c.start(others[0])
		c.check(others[0])
	}
}

// Two members acknowledge a write, one of them forgets it, and the other goes away.
// Plain Raft would let the forgetful one and the third carry on without the write.
func TestForgetfulReplicaWaitsForTheOneThatRemembers(t *testing.T) {
	for name, forget := range map[string]func(c *testCluster, n *testNode, oldCopy string){
		"wiped": func(c *testCluster, n *testNode, _ string) { c.wipe(n) },
		"old copy": func(c *testCluster, n *testNode, oldCopy string) {
			c.wipe(n)
			must(c.t, os.Rename(oldCopy, n.cfg.DataDir))
		},
		"damaged log":      func(c *testCluster, n *testNode, _ string) { c.damage(n, "log/*.segment") },
		"damaged snapshot": func(c *testCluster, n *testNode, _ string) { c.damage(n, "shard-0/*.snapshot") },
		"damaged member":   func(c *testCluster, n *testNode, _ string) { c.damage(n, "member") },
	} {
		t.Run(name, func(t *testing.T) {
			c := emptyCluster(t, 3, 1, 3).snapshotting().found()
			c.needMarkers()
			keeper, forgetful, absent := c.nodes[0], c.nodes[1], c.nodes[2]
			c.write(keeper, 5)
			c.check(c.nodes...)
			c.crash(forgetful, absent)
			oldCopy := filepath.Join(t.TempDir(), "copy")
			must(t, os.CopyFS(oldCopy, os.DirFS(forgetful.cfg.DataDir)))
			c.start(forgetful)
			c.writeUntilSnapshots(forgetful, 2)
			c.crash(keeper, forgetful)

			forget(c, forgetful, oldCopy)
			c.start(forgetful, absent)
			c.checkWaits(forgetful, keeper)
			c.start(keeper)
			c.check(c.nodes...)
			if _, err := os.Stat(filepath.Join(forgetful.cfg.DataDir, "shard-0.corrupt")); (err == nil) != strings.HasPrefix(name, "damaged") {
				t.Errorf("looking for what was set aside: %v", err)
			}
		})
	}
}

func TestLoneMemberWithADamagedDiskStopsAndTouchesNothing(t *testing.T) {
	for _, pattern := range []string{"log/*.segment", "shard-0/*.snapshot", "member"} {
		t.Run(pattern, func(t *testing.T) {
			c := emptyCluster(t, 1, 1, 1).snapshotting().found()
			n := c.nodes[0]
			c.writeUntilSnapshots(n, 2)
			c.crash(n)
			c.damage(n, pattern)
			var err error
			if n.Node, err = Open(n.cfg); err == nil {
				err = c.failure(n)
			}
			if !errors.Is(err, logstore.ErrCorrupt) {
				t.Errorf("the node stopped with %v", err)
			}
			if snapshots, _ := filepath.Glob(filepath.Join(n.cfg.DataDir, "shard-0/*.snapshot")); len(snapshots) == 0 {
				t.Error("the shard's files are gone")
			}
		})
	}
}

func TestFullDiskStopsTheNodeBeforeItAcknowledges(t *testing.T) {
	c := emptyCluster(t, 1, 1, 1)
	n := c.nodes[0]
	var full atomic.Bool
	n.cfg.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".segment") {
			return syscall.ENOSPC
		}
		return nil
	}))
	c.found().write(n, 1)
	full.Store(true)
	outcomes, _ := c.submit(n, "unsaved")
	if err := c.failure(n); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("the node stopped with %v", err)
	}
	if c.crash(n); len(outcomes) > 0 {
		t.Errorf("it answered %v", <-outcomes)
	}
	full.Store(false)
	c.start(n)
	c.check(n)
}

func TestLeaderWithAStalledDiskHoldsUpNobodyAndComesBack(t *testing.T) {
	c := emptyCluster(t, 3, 1, 3)
	for _, n := range c.nodes {
		n.cfg.SyncDelayFile = filepath.Join(t.TempDir(), "delay")
	}
	c.found().write(c.nodes[0], 1)
	c.check(c.nodes...)
	leader, others := c.roles()
	must(t, os.WriteFile(leader.cfg.SyncDelayFile, []byte("1h"), 0o600))
	defer os.Remove(leader.cfg.SyncDelayFile) //nolint:errcheck // It is still there only after a failure.
	c.eventually("the others sync well past the leader", func() bool {
		c.write(others[0], 1)
		return others[0].Status().Shards[0].Syncs > leader.Status().Shards[0].Syncs+200
	})
	must(t, os.Remove(leader.cfg.SyncDelayFile))
	c.crash(others[0])
	c.write(leader, 1)
	c.check(leader, others[1])
}

// With no marker and no peer, only the log itself can show that its end is damaged.
func TestLoneMemberServesNothingShortAfterAStopAndAReboot(t *testing.T) {
	c := emptyCluster(t, 1, 1, 1).found()
	n := c.nodes[0]
	for range 20 {
		c.write(n, 1)
	}
	c.crash(n)
	c.reboot(n)
	segments, err := filepath.Glob(filepath.Join(n.cfg.DataDir, "log/*.segment"))
	must(t, err)
	for _, path := range segments {
		data, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, bytes.Replace(data, []byte("table19"), []byte("table18"), 1), 0o600))
	}
	n.Node, err = Open(n.cfg)
	must(t, err)
	if err := c.failure(n); !errors.Is(err, logstore.ErrCorrupt) {
		t.Errorf("the node stopped with %v", err)
	}
}

func TestLoneMemberMovesToAnotherMachineAndBack(t *testing.T) {
	c := emptyCluster(t, 1, 1, 1).found()
	n := c.nodes[0]
	first := n.cfg.MarkerDir
	for _, next := range []string{markerDir(t), first} {
		c.write(n, 3)
		c.crash(n)
		n.cfg.MarkerDir = next
		c.start(n)
		c.check(n)
	}
}

func TestAPreviewOfAnOverrideHasWhatOnlyTheSurvivorsLogHas(t *testing.T) {
	c := threeNodes(t)
	c.needMarkers()
	survivor := c.nodes[0]
	c.write(survivor, 1)
	c.check(c.nodes...)
	c.wipe(c.nodes[2])
	// The survivor's disk has this entry, but no later write says that it is committed.
	c.write(survivor, 1)
	c.crash(c.nodes...)
	c.wipe(c.nodes[1])
	c.reboot(survivor)
	c.start(c.nodes...)
	for _, n := range c.nodes {
		var tables []string
		c.eventually("an override is possible", func() bool {
			return n.PreviewOverride(t.Context(), func(state *catalog.Reader) {
				for table := range state.TablesAfter(0) {
					tables = append(tables, table.Spec().GetName())
				}
			}) == nil
		})
		if !slices.Equal(tables, c.acknowledged) {
			t.Errorf("%s would go on with %v", n.member.Name, tables)
		}
	}
}

// The record that names the newer snapshot may have been read from memory. A power cut would then leave neither.
func TestABootSyncsItsLogBeforeItDeletesASnapshot(t *testing.T) {
	c := emptyCluster(t, 1, 1, 1).snapshotting().found()
	n := c.nodes[0]
	c.writeUntilSnapshots(n, 1)
	c.crash(n)
	must(t, os.WriteFile(filepath.Join(n.cfg.DataDir, "shard-0", "older.snapshot"), nil, 0o600))
	var synced, deleted atomic.Bool
	n.cfg.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".segment") {
			synced.Store(true)
		}
		if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, "older.snapshot") {
			deleted.Store(synced.Load())
		}
		return nil
	}))
	c.start(n)
	c.check(n)
	if !deleted.Load() {
		t.Error("the older snapshot was not deleted after a sync of the log")
	}
}
