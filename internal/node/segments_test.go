package node

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/segstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// pagingCluster has one table, frequent snapshots and no cache.
func pagingCluster(t *testing.T, members uint32, change func(*testNode)) *testCluster {
	c := emptyCluster(t, members, 1, members).snapshotting()
	for _, n := range c.nodes {
		n.cfg.CatalogMemoryBytes = 1
		change(n)
	}
	c.found().write(c.nodes[0], 1)
	return c
}

const filesPerImport, importedKey = 50, "the key of every imported file"

// importFiles adds files to a partition of the first table.
func (c *testCluster) importFiles(n *testNode, partition int, blob ...byte) {
	c.t.Helper()
	c.importInto(n, c.acknowledged[0], partition, blob)
}

func (c *testCluster) importInto(n *testNode, table string, partition int, blob []byte) {
	c.t.Helper()
	req := &tampv1.ImportRequest{Table: table, Id: c.tableID(n, table)}
	for i := range filesPerImport {
		file := &tampv1.File{Path: fmt.Sprint("old/", table, "/", partition, "/", i), Bytes: 1, Rows: 1, MinKey: []byte(importedKey), MaxKey: []byte(importedKey), Blob: blob}
		req.Runs = append(req.Runs, &tampv1.Run{Partition: fmt.Sprint(partition), Window: int64(i), Files: []*tampv1.File{file}})
	}
	if o := c.log(n, &wire.Command{Op: &wire.Command_Import{Import: req}}); o.GetRefusal() != nil {
		c.t.Fatal(o)
	}
}

func (c *testCluster) log(n *testNode, command *wire.Command) *wire.Outcome {
	c.t.Helper()
	outcomes, session := c.submitCommands(n, command)
	defer session.Close()
	select {
	case o := <-outcomes:
		return o
	case <-time.After(patience):
		c.t.Fatalf("%s acknowledged nothing", n.member.Name)
		return nil
	}
}

// checkFiles requires the first listing that a node completes to have at least so many imports.
func (c *testCluster) checkFiles(n *testNode, imports int) {
	c.t.Helper()
	files := 0
	c.eventually(n.member.Name+" lists the table", func() bool {
		var image *table.Image
		err := n.Read(c.t.Context(), 0, func(state *catalog.Reader) { image = state.Table(c.acknowledged[0]).Image() })
		return err == nil && pager.Guard(func() error { files = len(slices.Collect(listing.Files(image))); return nil }) == nil
	})
	if files < imports*filesPerImport || files%filesPerImport != 0 {
		c.t.Fatalf("%s lists %d files after %d imports", n.member.Name, files, imports)
	}
}

func (c *testCluster) pieces(n *testNode) []string {
	paths, err := filepath.Glob(filepath.Join(n.cfg.DataDir, "shard-0", "*"+segstore.Suffix))
	must(c.t, err)
	return paths
}

func TestTwoRunningReplicasMendTheirSegmentsFromTheThird(t *testing.T) {
	c := pagingCluster(t, 3, func(*testNode) {})
	for partition := range 5 {
		c.importFiles(c.nodes[0], partition)
	}
	for _, n := range c.nodes {
		c.writeUntilSnapshots(n, 2)
	}
	leader, followers := c.roles()
	for _, n := range []*testNode{leader, followers[0]} {
		for _, path := range c.pieces(n) {
			must(t, unlessMissing(os.Truncate(path, 10)))
		}
	}
	for _, n := range c.nodes {
		c.checkFiles(n, 5)
	}
	c.importFiles(leader, 5)
	for _, n := range c.nodes {
		c.checkFiles(n, 6)
		c.eventually("the damage is over", func() bool { return !n.Status().Shards[0].Damaged })
	}
}

func unlessMissing(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

func TestABootWithoutASegmentRecoversOrRefuses(t *testing.T) {
	for _, members := range []uint32{1, 3} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			c := pagingCluster(t, members, func(*testNode) {})
			n := c.nodes[0]
			c.importFiles(n, 0)
			c.writeUntilSnapshots(n, 3)
			c.crash(n)
			for _, path := range c.pieces(n) {
				must(t, os.Remove(path))
			}
			if c.start(n); members > 1 {
				c.checkFiles(n, 1)
			} else if err := c.failure(n); !errors.Is(err, segment.ErrDamaged) {
				t.Error(err)
			}
		})
	}
}

func TestAPowerCutAtEverySyncOfACheckpointLosesNothing(t *testing.T) {
	type cut struct {
		disk    vfs.FS
		imports int
	}
	var (
		mu      sync.Mutex
		cuts    []cut
		imports int
	)
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	c := pagingCluster(t, 1, func(n *testNode) {
		n.cfg.MarkerDir = filepath.Join(t.TempDir(), "none")
		n.cfg.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if imports > 0 && len(cuts) < 150 && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpRemove || op.Kind == errorfs.OpRename) {
				cuts = append(cuts, cut{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random}), imports})
			}
			return nil
		}))
	})
	n := c.nodes[0]
	for partition := range 8 {
		c.importFiles(n, partition)
		mu.Lock()
		imports++
		mu.Unlock()
		runtime.GC()
		must(t, n.Node.member.Load().shard(0).segments.Sweep())
	}
	c.writeUntilSnapshots(n, 1)
	c.crash(n)
	if len(cuts) < 10 {
		t.Fatalf("there were only %d syncs", len(cuts))
	}
	for _, at := range cuts {
		n.cfg.fs = at.disk
		c.start(n)
		c.checkFiles(n, at.imports)
		c.crash(n)
	}
}

func TestADiskThatTakesNoSegmentStopsTheNodeAndLosesNothing(t *testing.T) {
	var full atomic.Bool
	c := pagingCluster(t, 3, func(n *testNode) {
		n.cfg.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && n.member.Id == 3 && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, segstore.Suffix) {
				return syscall.EIO
			}
			return nil
		}))
	})
	n := c.nodes[2]
	full.Store(true)
	c.importFiles(c.nodes[0], 0)
	if err := c.failure(n); !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
	c.crash(n)
	full.Store(false)
	c.start(n)
	c.checkFiles(n, 1)
}

func (c *testCluster) saveImports(n *testNode) {
	h := n.Node.member.Load().shard(0)
	askUntil := func(want uint64) (saved uint64) {
		must(c.t, h.call(c.t.Context(), func(time.Duration) {
			if saved = h.shard.Replica().Status().Snapshots; saved < want {
				h.shard.Replica().SaveSnapshotSoon()
			}
		}))
		return saved
	}
	want := askUntil(0) + 2 // The first to end may have begun before the imports.
	c.eventually("a snapshot is saved", func() bool {
		c.write(n, 1)
		return askUntil(want) >= want
	})
	c.write(n, 1) // The log names it from its next write.
}

// No segment is a dropped table's alone, so the live runs must be moved out. Up to a segment's worth may stay wasted.
func TestAQuietShardGivesBackTheDiskOfSmallDroppedTables(t *testing.T) {
	c := pagingCluster(t, 1, func(n *testNode) { n.cfg.SnapshotFloor, n.cfg.segmentBytes = 32<<10, 0 })
	n, blob := c.nodes[0], append([]byte("dropped"), make([]byte, 3993)...)
	c.write(n, 3*segment.DefaultBytes/filesPerImport/len(blob))
	small := c.acknowledged[1:]
	for partition, table := range small {
		c.importInto(n, table, 0, blob)
		c.importFiles(n, partition, make([]byte, 200)...)
	}
	c.saveImports(n)
	wasted := func() (found int) {
		for _, path := range c.pieces(n) {
			data, _ := os.ReadFile(path) // It may have gone.
			found += bytes.Count(data, []byte("dropped")) * len(blob)
		}
		return found
	}
	const allowed = segment.DefaultBytes * 3 / 2
	if before := wasted(); before <= allowed {
		t.Fatalf("the pieces have only %d bytes of those tables", before)
	}
	for _, table := range small {
		c.log(n, &wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: table, Id: c.tableID(n, table)}}})
	}
	c.eventually("their runs leave the disk", func() bool { runtime.GC(); return wasted() <= allowed })
	c.checkFiles(n, len(small))
}

func TestAQuietShardGivesBackTheDiskOfADroppedTable(t *testing.T) {
	c := pagingCluster(t, 1, func(n *testNode) { n.cfg.SnapshotFloor, n.cfg.segmentBytes = 32<<10, 0 })
	n := c.nodes[0]
	for partition := range 60 { // They fill several segments.
		c.importFiles(n, partition, make([]byte, 4000)...)
	}
	c.saveImports(n)
	pages := func() (found int) {
		for _, path := range c.pieces(n) {
			data, _ := os.ReadFile(path) // It may have gone.
			found += bytes.Count(data, []byte(importedKey))
		}
		return found
	}
	before := pages()
	if before == 0 {
		t.Fatal("no piece has the table")
	}
	c.log(n, &wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: c.acknowledged[0], Id: c.firstTableID(n)}}})
	c.eventually("pieces of its runs leave the disk", func() bool { runtime.GC(); return pages() < before })
}

func (c *testCluster) firstTableID(n *testNode) uint64 { return c.tableID(n, c.acknowledged[0]) }

func (c *testCluster) tableID(n *testNode, table string) (id uint64) {
	c.eventually("the table is found", func() bool {
		return n.Read(c.t.Context(), 0, func(state *catalog.Reader) { id = uint64(state.Table(table).ID()) }) == nil
	})
	return id
}

func TestASegmentStaysWhileOnlyTheSnapshotOnDiskNeedsIt(t *testing.T) {
	c := pagingCluster(t, 1, func(n *testNode) { n.cfg.SnapshotFloor, n.cfg.segmentBytes = 0, 0 })
	n, imports := c.nodes[0], 1
	c.importFiles(n, 0)
	h := n.Node.member.Load().shard(0)
	must(t, h.call(t.Context(), func(time.Duration) { h.shard.Replica().SaveSnapshotSoon() }))
	c.eventually("a snapshot is saved", func() bool { return n.Status().Shards[0].Snapshots > 0 })
	named := c.pieces(n)
	for range 2 { // The second time, a boot has found the snapshot.
		h = n.Node.member.Load().shard(0)
		c.eventually("the state drops one of its segments", func() (dropped bool) {
			c.importFiles(n, imports)
			imports++
			must(t, h.call(t.Context(), func(time.Duration) {
				live := fmt.Sprint(h.shard.Segments().Segments())
				dropped = slices.ContainsFunc(named, func(path string) bool {
					return !strings.Contains(live, strings.TrimSuffix(filepath.Base(path), segstore.Suffix))
				})
			}))
			return dropped
		})
		for range 5 {
			runtime.GC()
			must(t, h.segments.Sweep())
		}
		c.crash(n)
		c.start(n)
		c.checkFiles(n, imports)
	}
}

func TestReplicasThatBootWithoutTheirSegmentsKeepTheirVotes(t *testing.T) {
	c := pagingCluster(t, 3, func(*testNode) {})
	c.needMarkers()
	c.importFiles(c.nodes[0], 0)
	for _, damaged := range [][]*testNode{c.nodes[:2], c.nodes[:1]} {
		for _, n := range c.nodes {
			c.writeUntilSnapshots(n, 2)
		}
		c.check(c.nodes...)
		c.crash(c.nodes[:2]...)
		for _, n := range damaged {
			for _, path := range c.pieces(n) {
				must(t, os.Remove(path))
			}
		}
		c.start(damaged...)
		for _, n := range damaged {
			c.checkFiles(n, 1)
		}
	}
}

func TestANodeOutlastsADiskThatHasNoRoomForItsCatalog(t *testing.T) {
	var full, showsIt atomic.Bool
	var refused atomic.Int64
	c := pagingCluster(t, 1, func(n *testNode) {
		// As with a quota, the disk's size does not show it at first. Otherwise the node would rightly refuse the imports.
		n.cfg.diskSpace = func() (size, free uint64) {
			if showsIt.Load() {
				return 1 << 40, 0
			}
			return 1 << 40, 1 << 39
		}
		n.cfg.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, segstore.Suffix) {
				refused.Add(1)
				return syscall.ENOSPC
			}
			return nil
		}))
	})
	n := c.nodes[0]
	for partition := range 10 {
		c.importFiles(n, partition)
	}
	full.Store(true)
	c.importFiles(n, 10)
	c.eventually("a write is refused", func() bool { return refused.Load() > 0 && n.Unfit() == "its disk is full" })
	c.importFiles(n, 11)
	short := func() bool { return strings.Contains(n.Status().GetShards()[0].GetThrottled(), "short of disk") }
	showsIt.Store(true)
	c.eventually("the shortage shows", short)
	c.checkFiles(n, 12)
	full.Store(false)
	showsIt.Store(false)
	c.eventually("the shortage ends", func() bool { return !short() })
	c.writeUntilSnapshots(n, 2)
	c.crash(n)
	c.start(n)
	c.checkFiles(n, 12)
}
