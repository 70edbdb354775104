package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func listingOf(image *table.Image, filter *tampv1.ListFilesRequest) (encoded []byte) {
	listing.Encode(table.Update{Image: image}, filter, nil, func(runs []byte) bool {
		encoded = append(encoded, runs...)
		return true
	})
	return encoded
}

// One replica flushes its slabs after every entry, and the other only when it must.
func TestSlabsChangeNoAnswer(t *testing.T) {
	for seed := range uint64(20) {
		lazy, eager, random := newBackedUp(), newBackedUp(), rand.New(rand.NewPCG(seed, 0))
		both := func(cmd *wire.Command) {
			lazy.do(cmd)
			eager.do(cmd)
			eager.Reader().Table("t").state.RunList.FlushAll()
		}
		for step := range 400 {
			window := random.Int64N(3)
			last := lazy.Reader().Table("t").state.LastPosition
			s := Span{Cell: Cell{Window: window}, First: last - min(last, Position(random.Uint64N(30)))}
			s.Last = s.First + Position(random.Uint64N(20))
			margin := []int{0, 1, 1, 5, 40}[random.IntN(5)]
			runs := lazy.Reader().Table("t").Around(s, margin, nil)
			if want := eager.Reader().Table("t").Around(s, margin, nil); !slices.EqualFunc(runs, want, func(a, b Run) bool { return a.Record == b.Record }) {
				t.Fatalf("seed %d, step %d: around %v by %d are %d runs, unlike the %d in the tree", seed, step, s, margin, len(runs), len(want))
			}
			switch filter := (&tampv1.ListFilesRequest{MinWindow: &window, MaxWindow: &window}); random.IntN(16) {
			case 0:
				if !slices.Equal(listingOf(lazy.Reader().Table("t").ImageFor(filter), filter), listingOf(eager.Reader().Table("t").Image(), filter)) {
					t.Fatalf("seed %d, step %d: window %d is listed otherwise", seed, step, window)
				}
			case 1, 2:
				if len(runs) > 0 {
					grant := &wire.Grant{Table: rules.MaxShards, Window: window, Call: uint64(step)}
					var rows uint64
					for _, run := range runs {
						grant.Positions, rows = append(grant.Positions, uint64(run.Position)), rows+run.Facts().Rows
					}
					both(&wire.Command{Op: &wire.Command_Grant{Grant: grant}})
					both(resultOf(&tampv1.Lease{Token: &tampv1.Token{Incarnation: 1, Counter: lazy.state.lastCounter}}, 1, rows))
				}
			default:
				req, _ := lazy.ingestInto([]Cell{s.Cell})
				eager.ingestInto(nil)
				both(commitOf(req))
			}
		}
		if lazy.Storage().Digest() != eager.Storage().Digest() || !slices.Equal(snapshotOf(t, reloaded(t, lazy.Catalog)), snapshotOf(t, eager.Catalog)) {
			t.Fatalf("seed %d: the replicas differ", seed)
		}
	}
}

func TestSlabsAreFlushedWhenIdleOrTooMany(t *testing.T) {
	const cells, perCommit = 10_000, 100
	c := newBackedUp()
	for first := 0; first < cells; first += perCommit {
		some := make([]Cell, perCommit)
		for i := range some {
			some[i].Window = int64((first + i) * 7919 % cells)
		}
		req, _ := c.ingestInto(some)
		c.do(commitOf(req))
	}
	if slabs := c.state.tables.slabPool.Len(); slabs >= cells || slabs < cells/2 {
		t.Errorf("%d cells have %d slabs", cells, slabs)
	}
	before := listingOf(c.Reader().Table("t").Image(), &tampv1.ListFilesRequest{})
	for end := c.state.timeMs + 3*sweepSlabsEveryMs; c.state.timeMs < end; {
		c.Apply(&wire.Entry{TimeMs: c.state.timeMs + 100})
	}
	c.applier.touch(c.Reader().Table("t"))
	if c.state.tables.slabPool.Len() > 0 || !slices.Equal(listingOf(c.Reader().Table("t").Image(), &tampv1.ListFilesRequest{}), before) || c.Reader().Check() != nil {
		t.Errorf("%d idle slabs are left, or the table has changed (%v)", c.state.tables.slabPool.Len(), c.Reader().Check())
	}
}

func TestSlabsOutlastSweepsAndCheckpointsAndMayBeFlushedBetweenThem(t *testing.T) {
	leader := runCycle(300, 24, 1)
	r, kept := onDisk(t, New(0, 1, cycleSettings)), 0
	for i, entry := range leader.log {
		r.replay(entry)
		if i%40 != 39 {
			continue
		}
		r.sweep()
		r.Storage().Checkpoint()
		if kept += r.state.tables.slabPool.Len(); i%80 == 39 {
			for table := range r.Reader().AwakeTables {
				table.state.RunList.Flush(1) // As planning may, with no change to the table.
			}
		}
		r.restart()
	}
	if kept == 0 || r.Storage().Digest() != leader.Storage().Digest() || !slices.Equal(snapshotOf(t, r.Catalog), snapshotOf(t, leader.Catalog)) {
		t.Errorf("%d slabs were kept, or the state is not the leader's", kept)
	}
}
