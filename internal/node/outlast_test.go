package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestACommitThatMeetsADamagedPieceAsItAppliesEndsNoProcess(t *testing.T) {
	c := pagingCluster(t, 3, func(*testNode) {})
	c.importFiles(c.nodes[0], 0)
	for _, n := range c.nodes {
		c.saveImports(n)
	}
	leader, followers := c.roles()
	begun := c.log(leader, &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: c.acknowledged[0]}}})
	commit := &tampv1.CommitRequest{Token: begun.GetLease().GetToken()}
	prefix := rules.Prefix(begun.GetRoot(), catalog.TableID(begun.GetTableId()), commit.Token)
	for window := range int64(filesPerImport) {
		commit.Runs = append(commit.Runs, &tampv1.Run{Partition: "0", Window: window, Files: []*tampv1.File{{Path: fmt.Sprint(prefix, window), Bytes: 1, Rows: 1}}})
	}
	for _, n := range []*testNode{leader, followers[0]} {
		h := n.Node.member.Load().shard(0)
		must(t, h.call(t.Context(), func(time.Duration) {
			h.heldLimit = 1
			h.shard.Catalog().Reader().Pager().SetLimit(1)
		}))
		for _, path := range c.pieces(n) {
			must(t, unlessMissing(os.Truncate(path, 10)))
		}
	}
	if o := c.log(followers[1], &wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(commit)}}); o.GetVerdict().GetVersion() == 0 {
		t.Fatal(o)
	}
	for _, n := range c.nodes {
		c.checkFiles(n, 2)
	}
}

// fillableDisk refuses to write under some name while full is set, and counts that.
func fillableDisk(name string, full *atomic.Bool, refused *atomic.Int64) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		writes := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpCreate
		if full.Load() && writes && strings.Contains(filepath.Base(op.Path), name) {
			refused.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestANodeWaitsForRoomForItsLog(t *testing.T) {
	c := emptyCluster(t, 1, 1, 1)
	n := c.nodes[0]
	var full atomic.Bool
	var refused atomic.Int64
	n.cfg.fs = fillableDisk("", &full, &refused)
	c.found().write(n, 1)
	awaitRetry := func() {
		before := refused.Load()
		c.eventually("a write is tried again", func() bool { return refused.Load() >= before+2 && n.Unfit() == "its disk is full" })
	}
	full.Store(true)
	outcomes, session := c.submit(n, "delayed")
	if awaitRetry(); len(outcomes) > 0 {
		t.Fatalf("it answered %v", <-outcomes)
	}
	full.Store(false)
	c.eventually("the write is acknowledged", func() bool { return len(outcomes) > 0 })
	session.Close()
	c.acknowledged = append(c.acknowledged, "delayed")
	c.crash(n)
	full.Store(true)
	c.start(n)
	awaitRetry()
	c.crash(n)
	full.Store(false)
	c.start(n)
	c.check(n)
}

func TestANodeWaitsForRoomForACopy(t *testing.T) {
	var full atomic.Bool
	var refused atomic.Int64
	c := pagingCluster(t, 3, func(*testNode) {})
	n := c.nodes[2]
	c.importFiles(n, 0)
	c.saveImports(n)
	c.crash(n)
	for _, path := range c.pieces(n) {
		must(t, os.Remove(path))
	}
	full.Store(true)
	n.cfg.fs = fillableDisk(".snapshot", &full, &refused)
	c.start(n)
	c.eventually("the copy is tried again", func() bool { return refused.Load() >= 2 })
	full.Store(false)
	c.checkFiles(n, 1)
}

// damageLongestLog leaves two members after a power cut. With saved, the snapshot of the damaged one is past the other's log.
func (c *testCluster) damageLongestLog(saved bool) (longest, shorter *testNode) {
	c.needMarkers()
	longest, shorter = c.nodes[0], c.nodes[1]
	c.write(longest, 1)
	c.importFiles(longest, 0)
	c.saveImports(longest)
	c.saveImports(shorter)
	c.crash(shorter)
	c.importFiles(longest, 1)
	if saved {
		c.saveImports(longest)
	}
	c.crash(c.nodes...)
	for _, path := range c.pieces(longest) {
		must(c.t, os.Remove(path))
	}
	c.reboot(longest)
	c.reboot(shorter)
	c.start(longest, shorter)
	return longest, shorter
}

func TestKnownBugAnOverrideFailsIfNothingReachesTheLongestLog(t *testing.T) {
	c := threeNodes(t)
	_, shorter := c.damageLongestLog(true)
	c.checkWaits(shorter, c.nodes[2])
	var wrong error
	c.eventually("the override has its census", func() bool {
		wrong = shorter.PreviewOverride(t.Context(), func(*catalog.Reader) {})
		return wrong == nil || strings.Contains(wrong.Error(), "read shard 0 from n1")
	})
	c.start(c.nodes[2])
	c.checkFiles(shorter, 2)
	known.Bug(t, wrong)
}

func TestAnOverrideGoesOnFromTheLongestLogThoughItsCatalogIsDamaged(t *testing.T) {
	c := threeNodes(t)
	longest, shorter := c.damageLongestLog(false)
	c.eventually("an override is possible", func() bool { return shorter.PreviewOverride(t.Context(), func(*catalog.Reader) {}) == nil })
	must(t, shorter.Override(t.Context()))
	c.checkFiles(shorter, 2)
	c.checkFiles(longest, 2)
}

func TestKnownBugANodeExitsAfterOneFailedSync(t *testing.T) {
	c := emptyCluster(t, 1, 1, 1)
	n := c.nodes[0]
	var failNext atomic.Bool
	n.cfg.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, "log/synced") && failNext.Swap(false) {
			return syscall.EIO
		}
		return nil
	}))
	c.found().write(n, 1)
	var wrong error
	failNext.Store(true)
	outcomes, _ := c.submit(n, "after")
	select {
	case <-outcomes:
	case wrong = <-n.Failed():
		if !errors.Is(wrong, syscall.EIO) {
			t.Fatal(wrong)
		}
	}
	known.Bug(t, wrong)
}
