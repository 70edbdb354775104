package dispatch

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// useDisk gives the catalog a disk with no cache. Unless random is nil, it also sheds its memory at random moments.
func (r *rig) useDisk(random *rand.Rand) {
	r.disk, r.shedder = segment.NewMemory(), random
	r.disk.SegmentBytes = 1 << 10
	r.catalog.Storage().UseDisk(segment.NewWriter(r.disk))
}

// endReads ends the reads that were asked for, and reports whether there were any.
func (r *rig) endReads() bool {
	pager := r.catalog.Reader().Pager()
	wanted := pager.TakeWanted()
	for _, ref := range wanted {
		pager.Arrived(ref, pager.View().Read(ref))
	}
	return len(wanted) > 0
}

func (r *rig) shedAtRandom(mostSweeps int) {
	if r.shedder == nil {
		return
	}
	for range r.shedder.IntN(mostSweeps + 1) {
		r.catalog.Storage().KeepWithin(0)
		r.catalog.Storage().ShedIdle()
		r.catalog.Storage().ShedAtOnce(0)
	}
}

func (r *rig) loadFor(entry *wire.Entry) {
	for r.disk != nil {
		reader, err := wire.ReadEntry(wire.EncodeEntry(entry))
		if r.endReads(); err != nil || r.catalog.Reader().Ready(&reader) {
			return
		}
	}
}

// forbidStalls returns the function that ends the ban.
func (r *rig) forbidStalls() func() {
	_, before := r.catalog.Reader().Pager().Counts()
	return func() {
		if _, stalls := r.catalog.Reader().Pager().Counts(); stalls != before {
			r.Fatal("the leader waited for the disk")
		}
	}
}

func (r *rig) SetTime(now time.Duration) {
	defer r.forbidStalls()()
	r.Dispatcher.SetTime(now)
}

// reload replaces the catalog by its checkpoint, under a new leader.
func (r *rig) reload() {
	var saved bytes.Buffer
	var loaded *catalog.Catalog
	_, err := r.catalog.Storage().Checkpoint().WriteTo(&saved)
	if err == nil && r.disk == nil {
		loaded, err = catalog.Load(&saved)
	} else if err == nil {
		loaded, err = catalog.Read(&saved, r.disk)
	}
	if err != nil || loaded.Storage().Digest() != r.catalog.Storage().Digest() {
		r.Fatalf("the checkpoint differs, or fails: %v", err)
	}
	now, bounds := r.now, r.bounds
	r.Dispatcher, r.catalog = New(loaded), loaded
	r.bounds = bounds
	r.SetTime(now)
	defer r.forbidStalls()()
	r.Lead()
}

func TestANewLeaderReadsOnlyTheCellsThatMayMerge(t *testing.T) {
	const cells = 20_000
	r := newRig(t, &tampv1.Policy{QuietMs: 60_000}, "t")
	r.useDisk(nil)
	for window := range int64(cells) {
		r.ingest("t", window, 100, 10, 1)
	}
	r.ingest("t", cells/2, 1)
	r.reload()
	if r.pass(time.Minute - time.Millisecond); r.drain() != 0 {
		t.Fatal("a cell merged before it was quiet")
	}
	r.pass(time.Millisecond)
	jobs := r.drain()
	if reads, _ := r.catalog.Reader().Pager().Counts(); jobs != 1 || reads > 60 {
		t.Errorf("%d jobs took %d reads", jobs, reads)
	}
}

func TestACellThatIsBeingReadHoldsUpNoOther(t *testing.T) {
	r := newRig(t, nil, "t", "other")
	r.useDisk(nil)
	for window := range int64(1000) {
		r.ingest("t", window, ones(10)...)
	}
	for range 3 {
		r.catalog.Storage().ShedIdle()
		r.catalog.Storage().ShedAtOnce(0)
	}
	r.ingest("t", 1000, ones(10)...)
	r.ingest("other", 0, ones(10)...)
	var grants []*wire.Grant
	for g := r.planOnce(); g != nil; g = r.planOnce() {
		grants = append(grants, g)
	}
	if len(grants) < 2 || len(grants) > 100 || r.looking() || len(r.coldCells) > 2*keptCells+maxColdCells {
		t.Fatalf("with no read ended there are %d grants and %d cold cells, and it is looking: %v", len(grants), len(r.coldCells), r.looking())
	}
	for _, g := range grants {
		r.merge(r.grant(g))
	}
	if jobs := len(grants) + r.drain(); jobs != 1002 {
		t.Errorf("%d jobs ran", jobs)
	}
}

func TestAWorkerThatIsBackedOffIsNotSentAwayFromACellThatIsBeingRead(t *testing.T) {
	r := newRig(t, nil, "t")
	r.useDisk(nil)
	for window := range int64(20) {
		r.ingest("t", window, ones(10)...)
	}
	r.pass(headStart)
	for range 3 {
		r.catalog.Storage().ShedIdle()
		r.catalog.Storage().ShedAtOnce(0)
	}
	for range failuresInARow {
		r.failures.note(r.now, "", r.catalog.Reader().Table("t").ID(), catalog.AttemptEnd{Cause: failed})
	}
	for r.planOnce() != nil { // A few runs are always in memory.
	}
	if len(r.coldCells) == 0 {
		t.Fatal("no cell is cold")
	}
	if away := r.NoJob().GetRefusal().GetRetryAfterMs(); away != 0 {
		t.Errorf("the worker is to stay away for %d ms, in which the runs may leave memory again", away)
	}
	if r.endReads(); r.plan("") == nil {
		t.Error("once the runs are read, the worker has no job")
	}
}

// planOnce takes some steps, in which no read ends.
func (r *rig) planOnce() (g *wire.Grant) {
	for n := 0; n < 10 && g == nil; n++ {
		r.calls++
		r.SetTime(r.now)
		g = r.Plan(&wire.Claim{Call: r.calls, Poll: &tampv1.PollRequest{Formats: []string{"f"}}}, 1)
	}
	return g
}

func TestANewLeaderWakesNoTableThatOnlyWaitsForACutter(t *testing.T) {
	r := newStockedRig(t, 1000, 1)
	r.useDisk(nil)
	r.Follow()
	for range 3 {
		r.catalog.Storage().ShedIdle()
		r.catalog.Storage().ShedAtOnce(0)
	}
	r.Lead()
	for r.claimOnce(); r.walking; r.endReads() {
		r.SetTime(r.now)
	}
	// Until the first claim, it expects a worker that cuts.
	if awake := len(slices.Collect(r.catalog.Reader().AwakeTables)); awake > 500 {
		t.Errorf("%d tables are awake", awake)
	}
}
