package catalog

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// logWriters apply each entry to a catalog in memory and to one on disk.
type logWriters struct {
	*testing.T
	warm *backedUp
	cold *coldReplica
}

func newLogWriters(t *testing.T, level uint32) *logWriters {
	settings := &tampv1.Settings{Store: &tampv1.Store{Endpoint: "http://store.invalid"}}
	return &logWriters{t, &backedUp{Catalog: NewAtLevel(level, 0, 1, settings)}, onDisk(t, NewAtLevel(level, 0, 1, settings))}
}

func (w *logWriters) do(cmd *wire.Command) *wire.Outcome {
	entry := &wire.Entry{Commands: []*wire.Command{cmd}}
	w.cold.replay(wire.EncodeEntry(entry))
	return w.warm.Apply(entry)[0]
}

func (w *logWriters) create(name string) {
	w.do(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: name, Format: "f"}}}})
}

func (w *logWriters) drop(name string) {
	w.do(&wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: name, Id: uint64(w.warm.Reader().Table(name).ID())}}})
}

// advance commits a run, or no rows.
func (w *logWriters) advance(name, producer string, withRun bool) {
	lease := w.do(&wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: name}}})
	req := &tampv1.CommitRequest{Token: lease.GetLease().GetToken(), Producer: producer, Sequence: w.warm.Reader().Table(name).Sequence(producer) + 1}
	if withRun {
		req.Runs = []*tampv1.Run{{Files: []*tampv1.File{{Path: rules.Prefix("tamp", TableID(lease.TableId), req.Token) + "0", Bytes: 1, Rows: 1}}}}
	}
	if v := w.do(commitOf(req)).GetVerdict(); v.GetKind() != committedKind {
		w.Fatalf("a commit of %s to %s gets %v", producer, name, v)
	}
}

func (w *logWriters) raise(name string, from, to int) {
	req := &tampv1.ImportRequest{Table: name, Id: uint64(w.warm.Reader().Table(name).ID())}
	for i := from; i < to; i++ {
		req.Sequences = append(req.Sequences, &tampv1.Sequence{Producer: partition(i), Last: 1})
	}
	if refusal := w.do(&wire.Command{Op: &wire.Command_Import{Import: req}}).GetRefusal(); refusal != nil {
		w.Fatal(refusal)
	}
}

func partition(i int) string { return fmt.Sprint("prod.metrics.samples.v2-", i) }

func (w *logWriters) wantAlike(producer string) {
	w.Helper()
	want := map[string]uint64{}
	for t := range w.warm.Reader().TablesAfter(0) {
		if !t.Dropped() {
			want[t.Spec().GetName()] = t.Sequence(producer)
		}
	}
	if got := maps.Collect(w.cold.Reader().Offsets(producer, "t")); !maps.Equal(got, want) {
		w.Fatalf("the offsets of %s are %v, want %v", producer, got, want)
	}
	if _, stalls := w.cold.state.pager.Counts(); stalls > 0 || w.cold.Storage().Digest() != w.warm.Storage().Digest() {
		w.Fatalf("there were %d stalls, or the digests differ", stalls)
	}
}

func TestProducersOnDiskGiveTheSameOutcomesAndNeverWait(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w, random := newLogWriters(t, wire.Level6-uint32(seed/5)), rand.New(rand.NewPCG(seed, 0))
		sizes := map[string]int{"t1": 3, "t2": 60, "t3": 700}
		for _, name := range slices.Sorted(maps.Keys(sizes)) {
			w.create(name)
			w.raise(name, 0, sizes[name]/2)
			w.cold.sweep()
			w.raise(name, sizes[name]/4, sizes[name]*3/4)
		}
		for range 1500 {
			name := fmt.Sprint("t", 1+random.IntN(3))
			switch choice := random.IntN(300); {
			case choice < 30:
				w.cold.sweep()
			case choice < 40:
				w.cold.sweep()
				w.cold.sweep()
				w.cold.sweep()
			case choice < 50:
				w.cold.clean()
			case choice < 53:
				w.cold.restart()
				if w.cold.must(w.cold.Reader().Check()); !bytes.Equal(snapshotOf(t, w.cold.Catalog), snapshotOf(t, w.warm.Catalog)) {
					t.Fatalf("seed %d: the replicas differ", seed)
				}
				w.cold.state.pager.ResetCounts()
			case choice == 53 && random.IntN(3) == 0:
				w.drop(name)
				w.create(name)
			case choice == 54:
				w.advance(name, "restore 20260102T030405Z 64", false)
			default:
				w.advance(name, partition(random.IntN(1+random.IntN(sizes[name]))), random.IntN(2) == 0)
			}
			w.wantAlike(partition(random.IntN(60)))
		}
		if w.cold.must(w.cold.Reader().Check()); seed == 5 && w.cold.Reader().Table("t3").state.Producers.HasSaved() {
			t.Error("below level 6, a checkpoint has producers where the release before does not look")
		}
	}
}

func TestProducersCountAsMemoryAndLeaveIt(t *testing.T) {
	const tables, producers = 50, 2000
	w := newLogWriters(t, wire.Level6)
	for i := range tables {
		w.create(fmt.Sprint("t", i))
		w.raise(fmt.Sprint("t", i), 0, producers)
	}
	r := w.cold
	if r.Storage().Memory() < tables*producers*100 {
		t.Errorf("the producers count as %d bytes", r.Storage().Memory())
	}
	r.sweep()
	r.sweep()
	r.sweep()
	largest := 0
	for _, header := range r.state.tables.shelves.all {
		largest = max(largest, len(header))
	}
	if r.state.tables.sleepers.tables != tables || largest > 300 || r.Storage().Memory() != 0 {
		t.Errorf("%d tables sleep, with headers of up to %d bytes, and %d bytes are in use", r.state.tables.sleepers.tables, largest, r.Storage().Memory())
	}
}

func TestTheWayBackHasOnlyTheProducersThatChanged(t *testing.T) {
	t.Parallel()
	w := newLogWriters(t, wire.Level6)
	for _, name := range []string{"t1", "t2"} {
		w.create(name)
		w.raise(name, 0, 500)
		w.advance(name, partition(1), true)
	}
	w.do(w.warm.coldStart(1))
	w.cold.sweep()
	want, hold := describeTables(w.warm.Catalog), w.warm.Reader().Backups().GetLast()
	for _, i := range []int{1, 1, 2, 900} {
		w.advance("t1", partition(i), true)
	}
	if size := undoing.of(w.cold.state.parts).save().SizeVT(); size > 500 {
		t.Errorf("after four commits, the way back takes %d bytes", size)
	}
	w.drop("t2")
	w.cold.restart()
	w.cold.must(w.cold.Offline().BackToEpoch(hold))
	if got := describeTables(w.cold.Catalog); got != want {
		t.Errorf("the tag has\n%.2000s\nand its epoch began with\n%.2000s", got, want)
	}
}

func TestARewindBringsBackProducersThatAreOnDisk(t *testing.T) {
	t.Parallel()
	past, present := newLogWriters(t, wire.Level6), newLogWriters(t, wire.Level6)
	for _, w := range []*logWriters{past, present} {
		w.create("t")
		w.raise("t", 0, 500)
		w.cold.sweep()
	}
	present.advance("t", partition(1), true)
	present.advance("t", partition(900), true)
	present.cold.sweep()
	present.cold.must(present.cold.Offline().Rewind(past.cold.Catalog))
	present.cold.restart()
	got, want := present.cold.Reader().Table("t").state.WholeHeader(), past.warm.Reader().Table("t").state.WholeHeader()
	if present.cold.must(present.cold.Reader().Check()); fmt.Sprint(got.Producers) != fmt.Sprint(want.Producers) {
		t.Errorf("the table has %d producers, which differ from its past's %d", len(got.Producers), len(want.Producers))
	}
}

func TestATableWithTheMostProducersTakesThatOfItsRestore(t *testing.T) {
	t.Parallel()
	w := newLogWriters(t, wire.Level6)
	w.create("t")
	for from := 0; from < maxProducers; from += 5000 {
		w.raise("t", from, from+5000)
	}
	w.advance("t", "restore 20260102T030405Z 64", true)
	req := w.warm.step(1, "a", withDigests(1))
	w.warm.wantVerdict(t, "one writer more", req, invalidKind)
}

func TestANarrowPrefixVisitsOnlyItsOwnTables(t *testing.T) {
	t.Parallel()
	w := newLogWriters(t, wire.Level6)
	for _, name := range []string{"b2", "a", "b1", "c", "b", "b3"} {
		w.create(name)
	}
	w.drop("b3")
	w.cold.sweep()
	w.cold.sweep()
	w.cold.restart()
	var got []string
	for table := range w.cold.Reader().TablesUnder("b", w.warm.Reader().Table("b2").ID()) {
		got = append(got, table.Spec().GetName())
	}
	if !slices.Equal(got, []string{"b1", "b"}) {
		t.Errorf("the walk visits %v", got)
	}
}
