package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A shardMirror keeps every table of a shard current from the change log, as the API does.
type shardMirror struct {
	progress Progress
	tables   map[string]*mirroredTable
	// How many tables it has been given of each kind, and how often it has been given all.
	kinds    [ChangedByDrop + 1]int
	relisted int
}

type mirroredTable struct {
	mirror
	spec    *tampv1.TableSpec
	version Version
	phase   table.Phase
}

func (m *shardMirror) update(c *Catalog) {
	changed, known := c.Reader().ChangedSince(m.progress)
	if m.progress = c.Reader().Progress(); !known {
		m.tables = map[string]*mirroredTable{}
		m.relisted++
		for t := range c.Reader().TablesAfter(0) {
			changed = append(changed, &ChangedTable{ID: t.ID(), Kind: ChangedWholly})
		}
	}
	for _, change := range changed {
		m.kinds[change.Kind]++
		t := c.Reader().PeekTable(change.ID)
		if change.Kind == ChangedByDrop {
			delete(m.tables, change.DroppedName)
		}
		if t == nil || t.Dropped() {
			continue
		}
		name := t.Spec().GetName()
		if change.Kind == ChangedWholly {
			m.tables[name] = &mirroredTable{mirror: mirror{filter: &tampv1.ListFilesRequest{}}}
		}
		copied := m.tables[name]
		if copied.version = t.state.Version; change.Kind >= ChangedSpec {
			copied.spec, copied.phase = t.Spec(), t.Phase()
		}
		// A reader is refused an unfinished table's runs.
		if t.Phase().Unfinished() != "" {
			copied.runs = nil
		} else {
			copied.apply(table.Update{Image: t.Image(), ChangesOnly: change.Kind < ChangedWholly, Changes: change.Spans})
		}
	}
}

func (m *shardMirror) check(c *Catalog) error {
	if m.update(c); len(m.tables) != len(c.state.tables.byName) {
		return fmt.Errorf("it has %d tables of %d", len(m.tables), len(c.state.tables.byName))
	}
	for name, copied := range m.tables {
		t := c.Reader().Table(name)
		var want []*tampv1.Run
		if t.Phase().Unfinished() == "" {
			listing.Runs(t.Image(), copied.filter, func(run *tampv1.Run) bool { want = append(want, run); return true })
		}
		if !slices.EqualFunc(copied.runs, want, func(a, b *tampv1.Run) bool { return proto.Equal(a, b) }) {
			return fmt.Errorf("it has %d runs of %s, which are not the table's %d", len(copied.runs), name, len(want))
		}
		if !proto.Equal(copied.spec, t.Spec()) || copied.version != t.state.Version || copied.phase != t.Phase() {
			return fmt.Errorf("it has version %d of %s, in phase %d, with the spec %v, and the table is %v", copied.version, name, copied.phase, copied.spec, t.Info())
		}
	}
	return nil
}

func TestAReaderOfTheChangeLogHasEveryTableWhicheverReplicaItAsks(t *testing.T) {
	t.Parallel()
	var kinds [ChangedByDrop + 1]int
	for seed := range uint64(24) {
		s := &scrambler{Rand: rand.New(rand.NewPCG(seed, 7)), c: New(0, 1, nil), moreWindows: int64(seed % 4), joins: seed%3 == 1, slices: seed%3 == 2}
		other, m := New(0, 1, nil), &shardMirror{}
		for _, c := range []*Catalog{s.c, other} {
			c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_PromiseDelay{PromiseDelay: true}}}})
		}
		restarts := 0
		for index := range uint64(500) {
			s.c.SetApplied(index)
			other.SetApplied(index)
			entry, err := wire.ReadEntry(s.next())
			if err == nil {
				_, err = other.Replay(&entry)
			}
			if err != nil {
				t.Fatal(err)
			}
			if s.IntN(100) == 0 {
				other = reloaded(t, other)
				restarts++
			}
			if l := s.c.state.changeLog; s.IntN(30) == 0 && len(l.recent) > 0 {
				l.forgetSpans(len(l.recent)-s.IntN(min(len(l.recent), 4)), 1000)
			}
			if c := pickOne(s, []*Catalog{s.c, other}); s.IntN(4) == 0 {
				c.SetApplied(index + 1)
				if err := m.check(c); err != nil {
					t.Fatalf("seed %d, entry %d: %v", seed, index, err)
				}
			}
		}
		if m.relisted > 1+restarts {
			t.Errorf("seed %d: it was given every table %d times, after %d restarts", seed, m.relisted, restarts)
		}
		for kind, n := range m.kinds {
			kinds[kind] += n
		}
	}
	if slices.Contains(kinds[:], 0) {
		t.Errorf("the kinds of change came %v times", kinds)
	}
}

func TestTheChangeLogIsBoundedAndKnowsWhatItHasForgotten(t *testing.T) {
	t.Parallel()
	c, index := New(0, 1, nil), uint64(0)
	apply := func(commands ...*wire.Command) []*wire.Outcome {
		outcomes := c.Apply(&wire.Entry{Commands: commands})
		index++
		c.SetApplied(index)
		return outcomes
	}
	create := func(name string) uint64 {
		spec := &tampv1.TableSpec{Name: name, Format: "f"}
		return apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})[0].GetTable().GetId()
	}
	apply(&wire.Command{Op: &wire.Command_PromiseDelay{PromiseDelay: true}})
	create("idle")
	busy, start := create("busy"), c.Reader().Progress()
	alter := func(times int) {
		for i := range times {
			apply(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: "busy", MergingPaused: new(i%2 == 0)}}})
		}
	}
	alter(2 * minLoggedChanges)
	if changed, _ := c.Reader().ChangedSince(start); len(changed) != 1 || uint64(changed[0].ID) != busy || changed[0].Kind != ChangedWholly || len(c.state.changeLog.recent) > minLoggedChanges {
		t.Errorf("a reader that is far behind gets %v, from a log of %d", changed, len(c.state.changeLog.recent))
	}
	again := c.Reader().Progress()
	alter(3 * minLoggedChanges / 2)
	if changed, _ := c.Reader().ChangedSince(again); changed[0].Kind != ChangedSpec {
		t.Errorf("a reader that is often so far behind gets %v", changed[0])
	}
	if alter(10 * minLoggedChanges); len(c.state.changeLog.recent) > minLoggedChanges {
		t.Errorf("long after its last reader, the log has %d changes", len(c.state.changeLog.recent))
	}
	for range minLoggedChanges {
		apply(&wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "brief", Id: create("brief")}}})
	}
	now := c.Reader().Progress()
	for _, unknown := range []Progress{start, {}, {now.Era + 1, now.Index}, {now.Era, now.Index + 1}} {
		if _, known := c.Reader().ChangedSince(unknown); known {
			t.Errorf("it claims to know what changed between %v and %v", unknown, now)
		}
	}
	if n := len(c.state.changeLog.older); n > 2*minOlderTables {
		t.Errorf("it remembers %d tables", n)
	}
}
