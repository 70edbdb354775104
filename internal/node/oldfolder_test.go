package node

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// copyFolder returns a function that puts a copy of the folder, as it is now, in its place. The node must be idle or stopped.
func (c *testCluster) copyFolder(n *testNode) (putBack func()) {
	old := filepath.Join(c.t.TempDir(), "copy")
	must(c.t, os.CopyFS(old, os.DirFS(n.cfg.DataDir)))
	return func() {
		c.wipe(n)
		must(c.t, os.Rename(old, n.cfg.DataDir))
	}
}

// checkNeedsOverride requires a replica to know that disks have lost changes, and to answer no read.
func (c *testCluster) checkNeedsOverride(n *testNode, shard uint32) {
	c.t.Helper()
	c.eventually("the shard waits for an override", func() bool {
		for _, s := range n.Status().Shards {
			if s.Shard == shard && strings.Contains(s.Recovery, "old copies") {
				return true
			}
		}
		return false
	})
	ctx, cancel := context.WithTimeout(c.t.Context(), publishEvery)
	defer cancel()
	if err := n.Read(ctx, shard, func(*catalog.Reader) {}); err == nil {
		c.t.Errorf("%s answered a read of shard %d", n.member.Name, shard)
	}
}

// startUntilFirstWrite starts a node whose shard 1 never loads, and stops it once shard 0 has written.
func (c *testCluster) startUntilFirstWrite(n *testNode) {
	stopped := make(chan struct{})
	n.cfg.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.Contains(op.Path, "shard-1") && strings.HasSuffix(op.Path, ".snapshot") {
			<-stopped
			return os.ErrClosed
		}
		return nil
	}))
	c.start(n)
	c.eventually("shard 0 has written", func() bool { return n.Status().Shards[0].Syncs > 0 })
	n.stop()
	close(stopped)
	c.crash(n)
	n.cfg.fs = nil
}

func TestAnOldFolderIsStillKnownAfterAStartThatWasCutShort(t *testing.T) {
	for name, replicas := range map[string]uint32{"one replica": 1, "three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			c := emptyCluster(t, replicas, 2, replicas).snapshotting().found()
			c.needMarkers()
			majority := c.nodes[:replicas/2+1]
			for _, n := range majority {
				c.eventually("shard 1 has a snapshot", func() bool {
					c.write(n, 20)
					return n.Status().Shards[1].Snapshots > 1
				})
			}
			c.check(c.nodes...)
			c.crash(c.nodes...)
			var putBack []func()
			for _, n := range majority {
				putBack = append(putBack, c.copyFolder(n))
			}
			c.start(majority...)
			c.write(majority[0], 20)
			c.crash(majority...)
			for i, n := range majority {
				putBack[i]()
				c.startUntilFirstWrite(n)
			}
			c.start(c.nodes...)
			c.checkNeedsOverride(majority[0], 0)
			c.checkNeedsOverride(majority[0], 1)
		})
	}
}

func TestTheRightDiskServesAfterAStartOnAWrongOne(t *testing.T) {
	for name, test := range map[string]struct {
		replicas        uint32
		empty, rebooted bool
	}{
		"an old copy of one": {replicas: 1}, "old copies": {replicas: 3},
		"empty folders": {replicas: 3, empty: true}, "empty folders after a reboot": {replicas: 3, empty: true, rebooted: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := emptyCluster(t, test.replicas, 1, test.replicas).found()
			c.needMarkers()
			majority := c.nodes[:test.replicas/2+1]
			c.write(c.nodes[0], 5)
			c.check(c.nodes...)
			c.crash(c.nodes...)
			var wrong, right []func()
			for _, n := range majority {
				if wrong = append(wrong, c.copyFolder(n)); test.empty {
					wrong[len(wrong)-1] = func() { c.wipe(n) }
				}
			}
			c.start(c.nodes...)
			c.write(c.nodes[0], 5)
			c.check(c.nodes...)
			c.crash(c.nodes...)
			for i, n := range majority {
				right = append(right, c.copyFolder(n))
				if wrong[i](); test.rebooted {
					c.reboot(n)
				}
			}
			c.start(c.nodes...)
			for _, n := range majority {
				c.checkNeedsOverride(n, 0)
			}
			c.crash(c.nodes...)
			for _, putBack := range right {
				putBack()
			}
			c.start(c.nodes...)
			c.check(c.nodes...)
		})
	}
}

func TestTheRightDiskServesAfterAStartOnAnOldCopyWithAnIdleShard(t *testing.T) {
	c := emptyCluster(t, 1, 2, 1).found()
	c.needMarkers()
	n := c.nodes[0]
	c.write(n, 10)
	c.check(n)
	old := c.copyFolder(n)
	busy := "a"
	for rules.ShardOf(busy, 2) != 0 {
		busy += "a"
	}
	outcomes, session := c.submit(n, busy)
	c.eventually("shard 0 has changed", func() bool { return len(outcomes) > 0 })
	session.Close()
	c.crash(n)
	right := c.copyFolder(n)
	old()
	c.start(n)
	c.checkNeedsOverride(n, 0)
	c.eventually("the idle shard has started", func() bool { return n.Leads(1) })
	c.crash(n)
	right()
	c.start(n)
	var wrong error
	c.eventually("shard 0 has judged the disk", func() bool {
		if shards := n.Status().Shards; len(shards) > 0 && strings.Contains(shards[0].Recovery, "old copies") {
			wrong = errors.New("shard 0 never ran on the old copy, and yet waits for an override: " + shards[0].Recovery)
		}
		return wrong != nil || n.Leads(0)
	})
	must(t, wrong)
	c.checkNeedsOverride(n, 1) // It has voted from the old copy.
}

func TestWithMoreMembersThanReplicasTheRightDisksServeAfterTwoEmptyFolders(t *testing.T) {
	c := emptyCluster(t, 5, 10, 3).found()
	c.needMarkers()
	c.write(c.nodes[0], 40)
	c.check(c.nodes...)
	two := c.nodes[:2]
	c.crash(two...)
	var right []func()
	for _, n := range two {
		right = append(right, c.copyFolder(n))
		c.wipe(n)
		c.reboot(n)
	}
	c.start(two...)
	has := func(n *testNode, state func(*tampv1.ShardStatus) bool) bool {
		return slices.ContainsFunc(n.Status().Shards, state)
	}
	for _, n := range two {
		c.eventually("a shard that has only one of the two has recovered", func() bool {
			return has(n, func(s *tampv1.ShardStatus) bool { return s.State == tampv1.ReplicaState_REPLICA_STATE_FOLLOWER })
		})
	}
	for _, putBack := range right {
		putBack()
	}
	c.start(two...)
	var wrong error
	c.eventually("the disks are judged", func() bool {
		if has(two[0], func(s *tampv1.ShardStatus) bool { return strings.Contains(s.Recovery, "old copies") }) {
			wrong = errors.New("a shard that never ran on the empty folders waits for an override")
		}
		return wrong != nil || two[0].Status().Ready && two[1].Status().Ready
	})
	must(t, wrong)
	c.check(c.nodes...)
}

// startAlone runs some nodes, which are too few for a census, until each has written.
func (c *testCluster) startAlone(nodes ...*testNode) {
	c.start(nodes...)
	for _, n := range nodes {
		c.eventually("it has written", func() bool { return len(n.Status().Shards) > 0 && n.Status().Shards[0].Syncs > 0 })
	}
	c.crash(nodes...)
}

func TestAfterARebootTheMarkerTellsTheLaterOfTwoDisksThatHaveStarted(t *testing.T) {
	for name, rightFirst := range map[string]bool{"the right disks first": true, "the old ones first": false} {
		t.Run(name, func(t *testing.T) {
			c := emptyCluster(t, 3, 1, 3).found()
			c.needMarkers()
			majority := c.nodes[:2]
			c.write(c.nodes[0], 5)
			c.check(c.nodes...)
			c.crash(c.nodes...)
			old := []func(){c.copyFolder(majority[0]), c.copyFolder(majority[1])}
			c.start(majority...)
			c.write(c.nodes[0], 5)
			c.crash(majority...)
			for _, n := range c.nodes {
				c.reboot(n)
			}
			second := old
			if !rightFirst {
				second = []func(){c.copyFolder(majority[0]), c.copyFolder(majority[1])}
				old[0]()
				old[1]()
			}
			c.startAlone(majority...)
			c.startAlone(majority...)
			second[0]()
			second[1]()
			if c.start(c.nodes...); rightFirst {
				c.checkNeedsOverride(c.nodes[0], 0)
			} else {
				c.check(c.nodes...)
			}
		})
	}
}

// addMember adds a second member to a cluster of one. No mover runs in these tests.
func (c *testCluster) addMember(move func(*tampv1.Placement)) *testNode {
	first := c.nodes[0]
	second := &testNode{member: &tampv1.Member{Id: 2, Name: "n2", Address: "n2.invalid:1"}, cfg: first.cfg}
	second.cfg.DataDir, second.cfg.Name, second.cfg.Join = filepath.Join(c.t.TempDir(), "data"), "n2", nil
	c.nodes = append(c.nodes, second)
	c.start(second)
	p := proto.CloneOf(placement.Initial(c.genesis))
	p.Version, p.Members = 1, append(p.Members, second.member)
	move(p)
	must(c.t, errors.Join(first.LearnPlacement(p), first.Invite(c.t.Context(), 2)))
	return second
}

// grow adds a second member, and moves shard 1 to it.
func (c *testCluster) grow() *testNode {
	first := c.nodes[0]
	second := c.addMember(func(p *tampv1.Placement) {
		p.Shards[1].Seats[0] = &tampv1.Seat{Id: 1, Holder: 2, Epoch: 1, Former: []uint64{1}}
	})
	c.eventually("the seat has moved", func() bool { return second.Leads(1) })
	p := proto.CloneOf(first.Placement())
	p.Version, p.Shards[1].Seats[0].Former = 2, nil
	must(c.t, errors.Join(first.LearnPlacement(p), second.LearnPlacement(p)))
	c.eventually("the old replica is gone", func() bool { return len(first.Status().Moving) == 0 })
	return second
}

func TestAnOldFolderDoesNotLeadAShardThatHasMoved(t *testing.T) {
	for name, reboots := range map[string]bool{"restart": false, "reboot": true} {
		t.Run(name, func(t *testing.T) {
			c := emptyCluster(t, 1, 2, 1).found()
			c.needMarkers()
			first := c.nodes[0]
			c.write(first, 10)
			c.crash(first)
			putBack := c.copyFolder(first)
			c.start(first)
			second := c.grow()
			c.crash(first)
			c.start(first)
			c.write(first, 10)
			c.crash(second)
			putBack()
			if reboots {
				c.reboot(first)
			}
			c.start(first)
			if reboots {
				c.eventually("it serves, since nothing can tell it yet", first.Serving)
			} else {
				c.checkNeedsOverride(first, 1)
			}
			c.start(second)
			c.eventually("it has dropped the shard", func() bool { return !first.Hosts(1) })
			c.checkNeedsOverride(first, 0)
		})
	}
}

func TestALoneSeatDoesNotMoveOntoAFolderThatIsKnownToBeOld(t *testing.T) {
	c := emptyCluster(t, 1, 2, 1).found()
	c.needMarkers()
	first, second := c.nodes[0], c.grow()
	c.crash(second)
	old := c.copyFolder(second)
	c.start(second)
	c.write(first, 10)
	c.crash(second)
	right := c.copyFolder(second)
	old()
	c.start(second)
	c.checkNeedsOverride(second, 1)
	c.checkSeatWaits()
	c.crash(second)
	right()
	c.start(second)
	c.eventually("the seat has moved to the right disk", func() bool { return second.Leads(0) && second.Leads(1) })
	c.write(first, 10)
	c.check(second)
}

func TestALoneSeatDoesNotMoveOntoACopyFromTheMiddleOfAnEarlierMove(t *testing.T) {
	c := emptyCluster(t, 1, 2, 1).found()
	c.needMarkers()
	first := c.nodes[0]
	second := c.addMember(func(*tampv1.Placement) {})
	c.crash(first)
	p := proto.CloneOf(second.Placement())
	p.Version, p.Shards[1].Seats[0] = 2, &tampv1.Seat{Id: 1, Holder: 2, Epoch: 1, Former: []uint64{1}}
	must(t, second.LearnPlacement(p))
	c.eventually("it has stored its arrival", func() bool { s := second.Status().Moving; return len(s) > 0 && s[0].Syncs > 0 })
	c.crash(second)
	old := c.copyFolder(second)
	c.start(first, second)
	must(t, first.LearnPlacement(p))
	c.eventually("the seat has moved", func() bool { return second.Leads(1) })
	p = proto.CloneOf(p)
	p.Version, p.Shards[1].Seats[0].Former = 3, nil
	must(t, errors.Join(first.LearnPlacement(p), second.LearnPlacement(p)))
	c.eventually("the old replica is gone", func() bool { return len(first.Status().Moving) == 0 })
	c.write(first, 10)
	c.crash(second)
	old()
	c.start(second)
	c.checkSeatWaits()
}

// checkSeatWaits moves shard 0 to the second member, which runs on an old copy.
func (c *testCluster) checkSeatWaits() {
	t, first, second := c.t, c.nodes[0], c.nodes[1]
	p := proto.CloneOf(first.Placement())
	p.Version, p.Shards[0].Seats[0] = p.Version+1, &tampv1.Seat{Id: 1, Holder: 2, Epoch: 1, Former: []uint64{1}}
	must(t, errors.Join(first.LearnPlacement(p), second.LearnPlacement(p)))
	c.eventually("the new replica has caught up", func() bool {
		return second.Leads(0) || slices.ContainsFunc(second.Status().Moving, func(s *tampv1.ShardStatus) bool { return strings.Contains(s.Recovery, "to hand over") })
	})
	time.Sleep(time.Second) // It would ask several times.
	if !first.Leads(0) {
		t.Fatal("the only replica was handed over to the old copy")
	}
}

func TestACopyOfAMemberCannotPassOnAPlacement(t *testing.T) {
	c := emptyCluster(t, 2, 2, 1).found()
	c.write(c.nodes[0], 10)
	theirs := proto.CloneOf(placement.Initial(c.genesis))
	theirs.Version, theirs.Shards[1].Seats[0] = 1, &tampv1.Seat{Id: 2, Holder: 1, Epoch: 1}
	_, _ = membershipService{node: c.nodes[1].Node}.Gossip(t.Context(), &wire.PlacementGossip{ClusterId: c.genesis.ClusterId, Member: 1, Placement: theirs})
	if got := c.nodes[1].Placement(); got.Version != 0 {
		t.Errorf("it took a placement that the member at that address does not have: %v", got)
	}
}

func TestALoneMemberTellsADamagedLastRecordFromATornOne(t *testing.T) {
	for name, torn := range map[string]bool{"damaged": false, "torn": true} {
		t.Run(name, func(t *testing.T) {
			c := emptyCluster(t, 1, 1, 1).found()
			n := c.nodes[0]
			c.write(n, 19)
			log := filepath.Join(n.cfg.DataDir, "log")
			before, _ := os.ReadFile(filepath.Join(log, "synced"))
			c.write(n, 1)
			c.copyFolder(n)() // The copy is as a crash leaves it.
			c.reboot(n)
			segments, err := filepath.Glob(filepath.Join(log, "*.segment"))
			must(t, err)
			for _, path := range segments {
				data, err := os.ReadFile(path)
				must(t, err)
				if at := bytes.Index(data, []byte("table19")); at >= 0 {
					clear(data[at:])
				}
				must(t, os.WriteFile(path, data, 0o600))
			}
			c.acknowledged = c.acknowledged[:19]
			if torn {
				must(t, os.WriteFile(filepath.Join(log, "synced"), before, 0o600))
			}
			c.start(n)
			if !torn {
				c.checkNeedsOverride(n, 0)
				c.crash(n)
				c.start(n)
				c.checkNeedsOverride(n, 0)
				must(t, n.Override(t.Context()))
			}
			c.check(n)
			c.crash(n)
			c.reboot(n)
			c.start(n)
			c.check(n)
		})
	}
}

func TestALoneReplicaIsNotSetAsideForADamagedMemberFile(t *testing.T) {
	c := emptyCluster(t, 1, 2, 1).found()
	c.write(c.nodes[0], 10)
	second := c.grow()
	c.crash(second)
	c.damage(second, "member")
	second.cfg.Join = []string{"n1.invalid:1", "n2.invalid:1"}
	c.start(second)
	if err := c.failure(second); !errors.Is(err, logstore.ErrCorrupt) {
		t.Errorf("the node stopped with %v", err)
	}
	if _, err := os.Stat(filepath.Join(second.cfg.DataDir, "log", "index")); err != nil {
		t.Errorf("its log is gone: %v", err)
	}
}

func TestAMemberWhoseIDWasGivenToAnotherStops(t *testing.T) {
	c := emptyCluster(t, 1, 1, 1).found()
	second := c.addMember(func(*tampv1.Placement) {})
	later := proto.CloneOf(second.Placement())
	later.Version, later.Members[1].Address = 5, "another.invalid:1"
	if err := second.LearnPlacement(later); err == nil || !strings.Contains(c.failure(second).Error(), "an override has lost") {
		t.Errorf("it went on as member 2: %v", err)
	}
}

func TestANodeThatWasAddedToACopyMisleadsNoMemberThatIsOutOfTouch(t *testing.T) {
	c := threeNodes(t)
	c.crash(c.nodes...)
	n := c.nodes[0]
	c.start(n)
	theirs := proto.CloneOf(placement.Initial(c.genesis))
	theirs.Version, theirs.Members = 1, append(theirs.Members, &tampv1.Member{Id: 4, Name: "n4", Address: "n4.invalid:1"})
	seat := &tampv1.Seat{Id: 2, Holder: 4, Epoch: 1, Former: []uint64{2}}
	theirs.Shards[0].Seats[1] = seat
	// The second time the stranger has taken its seat, so it may be all that is left of the cluster.
	for want := range uint64(2) {
		_, err := membershipService{node: n.Node}.Gossip(t.Context(), &wire.PlacementGossip{ClusterId: c.genesis.ClusterId, Member: 4, Placement: proto.CloneOf(theirs)})
		if got := n.Placement().Version; got != want || err != nil {
			t.Errorf("its placement has version %d, not %d: %v", got, want, err)
		}
		seat.Former = nil
	}
}
