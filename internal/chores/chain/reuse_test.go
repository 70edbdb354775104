package chain

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
)

// A pagedWriter has two replicas of its state, whose segments differ.
type pagedWriter struct {
	*writer
	replicas [2]*catalog.Catalog
	floor    Name
}

func newPagedWriter(t *testing.T) *pagedWriter {
	w := &pagedWriter{writer: newWriter(t)}
	for i := range w.replicas {
		var whole bytes.Buffer
		must(w.state.Storage().Freeze().WriteTo(&whole))
		w.replicas[i] = must(catalog.Read(&whole, &segment.Memory{Segments: map[segment.ID][]byte{}, IDs: rand.NewPCG(uint64(i), 0)}))
	}
	w.grow(300)
	return w
}

// grow writes a link, and lets its tables fall asleep.
func (w *pagedWriter) grow(tables int) {
	entries := w.work(tables)
	w.put(w.last, &wire.LinkHeader{}, entries)
	for _, c := range w.replicas {
		for _, data := range entries {
			must(c.Replay(new(must(wire.ReadEntry(data)))))
		}
		for range 2 {
			c.Storage().ShedIdle()
			c.Storage().ShedAtOnce(0)
		}
	}
}

// begin names a checkpoint of the last link, and returns what writes it.
func (w *pagedWriter) begin(replica int) func() Checkpoint {
	link, state := w.last, w.replicas[replica].Storage().Checkpoint()
	upload := &Upload{Reusable: must(w.Reusable(w.Context(), w.path.Checkpoint, w.floor))}
	return func() Checkpoint { return must(w.PutCheckpoint(w.Context(), link, state, upload)) }
}

func TestACheckpointWritesOnlyTheSegmentsThatChanged(t *testing.T) {
	w := newPagedWriter(t)
	first := w.begin(0)()
	w.path = w.path.From(first)
	w.grow(1)
	second := w.begin(0)()
	w.path = w.path.From(second)
	shared := slices.DeleteFunc(slices.Clone(second.Segments), func(p *wire.Piece) bool { return !slices.Contains(first.Segments, p) })
	if len(shared) < 2 || len(shared) != len(second.Segments)-1 {
		t.Fatalf("it shares %d of its %d segments", len(shared), len(second.Segments))
	}
	w.trim(Keep{SinceMs: w.timeMs})
	w.wantHead(w.last.Name, 302, 0)

	w.Store.Delete(t.Context(), []string{w.Prefix() + shared[0].Object})
	if _, err := w.Look(t.Context(), w.path, w.mine); !errors.Is(err, ErrBroken) {
		t.Errorf("a look without a shared piece: %v", err)
	}
}

// A deposed leader's manifest lands between two checkpoints that share pieces.
func TestALateManifestMakesNoCheckpointRestOnCondemnedPieces(t *testing.T) {
	w := newPagedWriter(t)
	w.path = w.path.From(w.begin(0)())
	w.claim()
	w.grow(1)
	land, lateMs := w.begin(1), w.timeMs
	w.claim()
	w.grow(1)
	w.path = w.path.From(w.begin(0)())
	late := land()
	trimmable := func(settled Name, latest Checkpoint, sinceMs int64) Trim {
		return must(w.Trimmable(t.Context(), Keep{Settled: settled, Latest: latest, Floor: w.floor, SinceMs: sinceMs}))
	}
	if trimmable(w.last.Name, w.path.Checkpoint, lateMs).Floor == late.Name() {
		t.Error("the late checkpoint condemns pieces of the latest")
	}

	// Its own leader, had it seen it land, would have made it the floor.
	theirs := trimmable(late.Name(), late, lateMs)
	w.floor = theirs.Floor
	if floor := trimmable(w.last.Name, w.path.Checkpoint, w.timeMs).Floor; floor > late.Name() {
		t.Errorf("the floor goes to %s, which has condemned pieces", floor)
	}
	w.grow(1)
	next := w.begin(0)()
	w.Store.Delete(t.Context(), theirs.Paths)
	if must(w.Head(t.Context())).Path.Checkpoint.Name() != next.Name() {
		t.Error("the next checkpoint shares a condemned piece")
	}
}

func TestADamagedPieceIsMendedOnlyFromItsOwnSegment(t *testing.T) {
	w := newPagedWriter(t)
	w.path = w.path.From(w.begin(0)())
	piece := w.path.Objects()[0]
	w.flip(piece.Name, 20)
	for _, replica := range []int{1, 0} {
		mended := must(w.Mend(t.Context(), piece, w.replicas[replica].Reader().Pager().Writer().Set()))
		if err := w.Verify(t.Context(), piece); mended != (replica == 0) || mended != (err == nil) {
			t.Errorf("replica %d: mended is %v, and reading back gives %v", replica, mended, err)
		}
	}
}

func TestATagWithAnAlteredObjectIsNotWhole(t *testing.T) {
	w := newPagedWriter(t)
	w.path = w.path.From(w.begin(0)())
	first := &wire.TagLink{Link: string(w.last.Name)}
	w.grow(1)
	tags := []*wire.TagLink{first, {Link: string(w.last.Name)}}
	w.trim(Keep{SinceMs: w.timeMs})
	for _, o := range w.path.Objects() {
		w.flip(o.Name, int(o.Bytes)-1)
		sizes := must(w.SoundTagSizes(t.Context(), tags))
		for i, tag := range tags {
			if _, err := w.LoadTag(t.Context(), tag); (err == nil) != (sizes[i] > 0) || sizes[1] > 0 {
				t.Errorf("with %s altered, tag %d has %d bytes, and loading it gives %v", o.Name, i, sizes[i], err)
			}
		}
		w.flip(o.Name, int(o.Bytes)-1)
	}
	if sizes := must(w.SoundTagSizes(t.Context(), tags)); slices.Contains(sizes, 0) {
		t.Errorf("with all put back, the sizes are %v", sizes)
	}
}
