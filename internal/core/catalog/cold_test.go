package catalog

import (
	"bufio"
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A coldReplica's store has no cache, so all that it does not hold is cold.
type coldReplica struct {
	*Catalog
	t     testing.TB
	store *segment.Memory
}

func onDisk(t testing.TB, c *Catalog) *coldReplica {
	r := &coldReplica{c, t, segment.NewMemory()}
	r.store.SegmentBytes = 6 << 10
	c.Storage().UseDisk(segment.NewWriter(r.store))
	return r
}

func (r *coldReplica) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// until does the reads that an attempt asks for, until it succeeds.
func (r *coldReplica) until(attempt func() bool) {
	for !attempt() {
		for _, ref := range r.state.pager.TakeWanted() {
			r.state.pager.Arrived(ref, r.state.pager.View().Read(ref))
		}
	}
}

func (r *coldReplica) replay(data []byte) {
	entry, err := wire.ReadEntry(data)
	r.must(err)
	r.until(func() bool { return r.Reader().Ready(new(entry)) })
	_, err = r.Replay(&entry)
	r.must(err)
}

func (r *coldReplica) sweep() {
	r.Storage().KeepWithin(0)
	r.Storage().ShedIdle()
	r.until(func() bool { return !r.Storage().Shed() })
}

func (r *coldReplica) restart() {
	var file bytes.Buffer
	r.until(r.Storage().PrepareRoot)
	_, err := r.state.pager.Writer().Checkpoint(r.Storage().RootNow()).WriteTo(&file)
	r.must(err)
	from := bufio.NewReader(&file)
	disk, err := segment.Open(from, r.store)
	r.must(err)
	r.Catalog, err = Open(from, disk)
	r.must(err)
}

func (r *coldReplica) clean() {
	disk := r.state.pager.Writer()
	victim, lane := disk.Victim(false)
	if victim == 0 {
		return
	}
	items, err := disk.Set().Items(victim)
	r.must(err)
	for _, item := range items {
		r.until(func() bool { return r.Storage().Move(lane, item.Owner, item.Ref, item.Data) })
	}
	if r.until(r.Storage().PrepareRoot); disk.Has(victim) {
		r.t.Fatalf("a segment of lane %d is still in use after its items were moved", lane)
	}
}

func TestAColdFollowerAppliesAnyLogAlikeAndNeverWaits(t *testing.T) {
	for seed := range uint64(30) {
		s := &scrambler{Rand: rand.New(rand.NewPCG(seed, 0)), c: New(0, 1, nil), moreWindows: int64(seed % 5 * 4), blobBytes: 1 << (5 + seed%6)}
		r := onDisk(t, New(0, 1, nil))
		var allReads, slept uint64
		for i := range 600 {
			data := s.next()
			r.replay(data)
			for range s.IntN(4) {
				r.sweep()
			}
			if slept += r.state.tables.sleepers.tables; s.IntN(10) == 0 {
				r.clean()
			}
			reads, stalls := r.state.pager.Counts()
			if stalls > 0 || r.Storage().Digest() != s.c.Storage().Digest() {
				entry, _ := wire.DecodeEntry(data)
				t.Fatalf("seed %d, entry %d: there were %d stalls, or the digests differ: %.2000v", seed, i, stalls, entry)
			}
			if s.IntN(30) == 0 {
				allReads += reads
				r.restart()
				if r.must(r.Reader().Check()); !bytes.Equal(snapshotOf(t, r.Catalog), snapshotOf(t, s.c)) {
					t.Fatalf("seed %d, entry %d: the replicas differ", seed, i)
				}
			}
		}
		if allReads == 0 || slept == 0 {
			t.Errorf("seed %d had %d reads, and %d sleepers", seed, allReads, slept)
		}
	}
}

func TestAnIdleTableCostsLittleMoreThanItsHeader(t *testing.T) {
	const tables = 20_000
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	before, r := heap(), onDisk(t, New(0, 1, nil))
	for i := range tables {
		applyOne(r.Catalog, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: fmt.Sprint("table-", i), Format: "f"}}}})
	}
	r.sweep()
	r.sweep()
	if each := (heap() - before) / tables; each > 300 || r.state.tables.sleepers.tables != tables {
		t.Errorf("%d tables sleep, in %d bytes each", r.state.tables.sleepers.tables, each)
	}
}
