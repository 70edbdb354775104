package node

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAMemberThatWasAwayCopiesNoMoreAtOnceThanItsDiskHolds(t *testing.T) {
	c := emptyCluster(t, 3, 8, 3).snapshotting().found()
	c.needMarkers()
	away := c.nodes[2]
	writeUntilAllHaveSaved := func(n *testNode, more uint64) {
		before := map[uint32]uint64{}
		for _, s := range n.Status().Shards {
			before[s.Shard] = s.Snapshots
		}
		c.eventually("every shard has saved snapshots", func() bool {
			c.write(c.nodes[0], 40)
			shards := n.Status().Shards
			return len(shards) == 8 && !slices.ContainsFunc(shards, func(s *tampv1.ShardStatus) bool { return s.Snapshots < before[s.Shard]+more })
		})
	}
	writeUntilAllHaveSaved(away, 2)
	c.crash(away)
	for _, n := range c.nodes[:2] {
		writeUntilAllHaveSaved(n, 3)
	}
	// A restart forgets the entries that were kept in memory for it.
	c.crash(c.nodes...)
	c.start(c.nodes[:2]...)
	c.check(c.nodes[:2]...)

	var written, tooMany atomic.Int64
	away.cfg.diskSpace = func() (size, free uint64) { return 0, 0 }
	away.cfg.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileSync || !strings.HasSuffix(op.Path, ".partial") {
			return nil
		}
		time.Sleep(50 * time.Millisecond) // So that copies which may overlap do.
		written.Add(1)
		// One is a copy, and one the node's own. While the glob runs, either may give way to the next.
		if partial, _ := filepath.Glob(filepath.Join(away.cfg.DataDir, "shard-*", "*.partial")); len(partial) > 4 {
			tooMany.Store(int64(len(partial)))
		}
		return nil
	}))
	c.start(away)
	c.check(away)
	if written.Load() < 8 || tooMany.Load() > 0 {
		t.Errorf("of %d snapshots, %d were written at once", written.Load(), tooMany.Load())
	}
}

func TestCopiesGoTogetherWhereThereIsRoom(t *testing.T) {
	var turns copyTurns
	for i, c := range []struct {
		oldBytes uint64
		waits    bool
	}{{60, false}, {40, false}, {1, true}, {0, false}} {
		if waits := turns.begin(c.oldBytes, 100) != nil; waits != c.waits {
			t.Errorf("copy %d waits: %t", i, waits)
		}
	}
}

func TestCopiesDoNotQueueBehindEachOfAFrozenDonors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frozen, sound, patience = 1, 2, 5 * time.Second
		var turns copyTurns
		var copies sync.WaitGroup
		start, none := time.Now(), func() uint64 { return 0 }
		for range 8 {
			copies.Go(func() {
				_ = turns.take(t.Context(), frozen, 1, none, func() error { time.Sleep(patience); return errors.New("silent") })
			})
		}
		synctest.Wait()
		if err := turns.take(t.Context(), sound, 1, none, func() error { return nil }); err != nil {
			t.Errorf("the sound donor's copy failed: %v", err)
		}
		if copies.Wait(); time.Since(start) != patience {
			t.Errorf("the turns were held for %v", time.Since(start))
		}
	})
}
