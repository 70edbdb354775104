package catalog

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// An epoch's tag is of the tables as they were when it began, but the store may first hear of the shard much later, and
// from replicas that have restarted since. So until that tag is settled, the state carries the way back: whatever a table's
// header or a run was before it first changed. Any link will then do for the tag, with or without the log that led to it.
//
// From level 6 the header leaves out the table's producers, which may be many, and each is noted when it first changes.
//
// New runs cost nothing here, since the old header's last position tells them apart. So it never outgrows the state
// in which the epoch began, and is usually what a few seconds have replaced.

var undoing = registerPart("undo", func() *undoLog { return &undoLog{} })

type undoLog struct {
	// Oldest first. Each leads from the start of the next, or from the present, back to its own. Snapshots share their lists,
	// so those are only appended to.
	epochs []*wire.EpochUndo
	sum    uint64
	// What the last epoch has.
	tables map[TableID]*notedTable
}

type notedTable struct {
	lastPosition Position
	places       map[Place]bool
	// It is nil if the header has all the producers.
	producers map[string]bool
}

// begin follows the taking of an epoch's hold.
func (u *undoLog) begin(hold uint64, lastTable TableID) {
	u.epochs, u.tables = append(u.epochs, &wire.EpochUndo{Hold: hold, LastTable: uint64(lastTable)}), map[TableID]*notedTable{}
	u.sum += table.Mix(hold, uint64(lastTable))
}

func (u *undoLog) last() *wire.EpochUndo { return u.epochs[len(u.epochs)-1] }

// noteTable precedes every change to a table.
func (u *undoLog) noteTable(t *Table, level uint32) {
	switch {
	case len(u.epochs) == 0 || u.tables[t.state.TableID] != nil || uint64(t.state.TableID) > u.last().LastTable:
	case level < wire.Level6:
		u.addTable(t.state.WholeHeader())
	default:
		h := t.state.Header()
		h.LacksProducers = true
		u.addTable(h)
	}
}

// notesProducers reports whether a change to a table's producers must be preceded by noteProducer.
func (u *undoLog) notesProducers(t *Table) bool {
	noted := u.tables[t.state.TableID]
	return noted != nil && noted.producers != nil
}

// noteProducer is given what a producer has been until now, which is the zero value for a new one.
func (u *undoLog) noteProducer(t *Table, name string, p table.Producer) {
	if !u.tables[t.state.TableID].producers[name] {
		u.addProducer(&wire.FormerProducer{Table: uint64(t.state.TableID), Name: strings.Clone(name), Sequence: p.Sequence, First: []byte(p.First), Recent: []byte(p.Recent)})
	}
}

func (u *undoLog) addProducer(p *wire.FormerProducer) {
	u.last().Producers = append(u.last().Producers, p)
	u.tables[TableID(p.Table)].producers[p.Name] = true
	u.sum += new(digests).hash(p)
}

func (u *undoLog) addTable(h *wire.TableHeader) {
	u.last().Tables = append(u.last().Tables, h)
	noted := &notedTable{lastPosition: Position(h.GetLastPosition()), places: map[Place]bool{}}
	if u.tables[TableID(h.GetId())] = noted; h.GetLacksProducers() {
		noted.producers = map[string]bool{}
	}
	u.sum += new(digests).hash(h)
}

// noteRun follows noteTable, and precedes every change to a place that is not new. The record is "" if no run is there.
func (u *undoLog) noteRun(t *Table, at Place, record string) {
	if noted := u.tables[t.state.TableID]; noted != nil && at.Position <= noted.lastPosition && !noted.places[at] {
		u.addRun(&wire.FormerRun{Table: uint64(t.state.TableID), PlaceAndRecord: append(runstore.AppendPlace(nil, at), record...)}, at)
	}
}

func (u *undoLog) addRun(run *wire.FormerRun, at Place) {
	u.last().Runs = append(u.last().Runs, run)
	u.tables[TableID(run.Table)].places[Place{Cell: at.Detached(), Position: at.Position}] = true
	u.sum += hashOfFormer(run)
}

// noteSwap is noteRun for some runs that go, and others that come.
func (u *undoLog) noteSwap(t *Table, going, coming []Run) {
	if len(u.epochs) == 0 {
		return
	}
	for i := range going {
		u.noteRun(t, going[i].Place, going[i].Record)
	}
	for i := range coming {
		u.noteRun(t, coming[i].Place, "")
	}
}

// noteDrop is noteRun for packed runs.
func (u *undoLog) noteDrop(t *Table, packed string) {
	if len(u.epochs) == 0 {
		return
	}
	for run := range runstore.Each(packed) {
		u.noteRun(t, run.Place, run.Record)
	}
}

// noteImport follows a path's entry in the ledger.
func (u *undoLog) noteImport(path string) {
	if len(u.epochs) > 0 {
		u.addImport(xxhash.Sum64String(path))
	}
}

func (u *undoLog) addImport(hash uint64) {
	u.last().Imports = append(u.last().Imports, hash)
	u.sum += hash
}

func hashOfFormer(run *wire.FormerRun) uint64 {
	return table.Mix(run.Table, xxhash.Sum64(run.PlaceAndRecord))
}

func parseFormer(run *wire.FormerRun) (at Place, record string) {
	r := runstore.NewReader(string(run.PlaceAndRecord))
	at = r.Place()
	return at, r.Rest()
}

func sumOfUndo(epochs []*wire.EpochUndo) (sum uint64) {
	var d digests
	for _, e := range epochs {
		sum += table.Mix(e.Hold, e.LastTable)
		for _, h := range e.Tables {
			sum += d.hash(h)
		}
		for _, run := range e.Runs {
			sum += hashOfFormer(run)
		}
		for _, p := range e.Producers {
			sum += d.hash(p)
		}
		for _, hash := range e.Imports {
			sum += hash
		}
	}
	return sum
}

// forget drops what no unsettled tag needs.
func (u *undoLog) forget(holds []*wire.BackupHold) {
	first := slices.IndexFunc(u.epochs, func(e *wire.EpochUndo) bool {
		i, found := table.FindHold(holds, e.Hold)
		return found && !holds[i].Settled
	})
	if first < 0 {
		*u = undoLog{}
		return
	}
	u.sum -= sumOfUndo(u.epochs[:first])
	u.epochs = slices.Delete(u.epochs, 0, first)
}

// A savedUndo is checked as it is written, which is off the shard's loop.
type savedUndo struct {
	*wire.Undo
	sum uint64
}

func (s savedUndo) MarshalVT() ([]byte, error) {
	intact.Check("the way back to the start of an epoch", sumOfUndo(s.Epochs), s.sum)
	return s.Undo.MarshalVT()
}

func (u *undoLog) save() savedMessage {
	if len(u.epochs) == 0 {
		return nil
	}
	epochs, e := slices.Clone(u.epochs), u.last()
	epochs[len(epochs)-1] = &wire.EpochUndo{Hold: e.Hold, LastTable: e.LastTable, Tables: e.Tables, Runs: e.Runs, Producers: e.Producers, Imports: e.Imports}
	return savedUndo{&wire.Undo{Epochs: epochs}, u.sum}
}

func (u *undoLog) load(_ *shardState, saved []byte) error {
	var m wire.Undo
	if err := m.UnmarshalVT(saved); err != nil {
		return err
	}
	for _, e := range m.Epochs {
		u.begin(e.Hold, TableID(e.LastTable))
		for _, h := range e.Tables {
			u.addTable(h)
		}
		for _, run := range e.Runs {
			if u.tables[TableID(run.Table)] == nil {
				return fmt.Errorf("it has a run of table %d, and no header", run.Table)
			}
			at, _ := parseFormer(run)
			u.addRun(run, at)
		}
		for _, p := range e.Producers {
			if noted := u.tables[TableID(p.Table)]; noted == nil || noted.producers == nil {
				return fmt.Errorf("it has a producer of table %d, and no header that lacks them", p.Table)
			}
			u.addProducer(p)
		}
		for _, hash := range e.Imports {
			u.addImport(hash)
		}
	}
	return nil
}

func (u *undoLog) digest(*digests) uint64 { return u.sum }

func (u *undoLog) check(*shardState) error {
	if sumOfUndo(u.epochs) != u.sum {
		return errors.New("it does not match its sum")
	}
	return nil
}

// BackToEpoch sets the tables to what they were when an epoch's hold was taken. The catalog must not be a replica's.
// Afterwards its tables and their live files may be read, cloned or given to Rewind, and it is fit for nothing else.
func (off *Offline) BackToEpoch(hold uint64) error {
	u := undoing.of(off.parts)
	epochs := u.epochs
	first := slices.IndexFunc(epochs, func(e *wire.EpochUndo) bool { return e.Hold == hold })
	if first < 0 {
		return fmt.Errorf("the state has no way back to tag %d", hold)
	}
	*u = undoLog{}
	for _, e := range slices.Backward(epochs[first:]) {
		if err := off.undo(e); err != nil {
			return fmt.Errorf("going back to tag %d: %w", hold, err)
		}
	}
	return nil
}

func (off *Offline) undo(e *wire.EpochUndo) error {
	for _, t := range slices.Collect(off.tables.TablesAfter(TableID(e.LastTable))) {
		off.tables.takeOut(off.tables.table(t.state.TableID))
	}
	lists, later, former := map[TableID]runstore.List{}, map[TableID]table.Producers{}, map[TableID][]*wire.FormerProducer{}
	for _, h := range e.Tables {
		if t := off.tables.table(TableID(h.Id)); t != nil {
			lists[t.state.TableID], later[t.state.TableID] = off.tables.takeOut(t), t.state.Producers
		}
	}
	for _, p := range e.Producers {
		former[TableID(p.Table)] = append(former[TableID(p.Table)], p)
	}
	for _, h := range e.Tables {
		t := off.loader.addSavedTable(h)
		if h.GetLacksProducers() {
			off.undoProducers(t, later[t.state.TableID], former[t.state.TableID])
		}
		off.tables.indexTable(t)
		if runs, had := lists[t.state.TableID]; had {
			t.state.RunList = runs
			t.dropLaterRuns()
		}
	}
	for _, run := range e.Runs {
		at, record := parseFormer(run)
		off.tables.table(TableID(run.Table)).state.RunList.Put(at, record)
	}
	for _, h := range e.Tables {
		if err := off.loader.countRuns(off.tables.table(TableID(h.Id)), h); err != nil {
			return err
		}
	}
	for _, hash := range e.Imports {
		off.tables.ledger.put(hash, ledgerEntry{})
	}
	return nil
}

// undoProducers gives a table that has none those that it had later, except where they have changed.
func (off *Offline) undoProducers(t *Table, later table.Producers, former []*wire.FormerProducer) {
	changed := map[string]bool{}
	for _, p := range former {
		if changed[p.Name] = true; p.Sequence != 0 {
			off.applier.setProducer(t, p.Name, table.Producer{Sequence: p.Sequence, First: string(p.First), Recent: string(p.Recent)})
		}
	}
	for name, p := range later.All {
		if !changed[name] {
			off.applier.setProducer(t, name, p)
		}
	}
	off.storage.saveProducers(t, math.MaxInt)
}

// takeOut removes a table from all that readers use, and returns its stored runs.
func (ts *tableSet) takeOut(t *Table) runstore.List {
	ts.setSize(t, table.Size{}, 0)
	ts.pager.AddDirty(-t.producerBytes)
	ts.removeTable(t)
	ts.tidying.Delete(t.state.TableID)
	if ts.byName[t.state.Spec.GetName()] == t.state.TableID {
		ts.unname(t.state.Spec.GetName())
	}
	t.state.RunList.FlushAll()
	t.state.RunList.Marks = nil
	return t.state.RunList
}

func (t *Table) dropLaterRuns() {
	var later []Span
	for run := range t.state.RunList.Stored(table.FirstPlace) {
		switch n := len(later); {
		case run.Position <= t.state.LastPosition:
		case n > 0 && later[n-1].Cell == run.Cell:
			later[n-1].Last = run.Position
		default:
			later = append(later, Span{Cell: run.Detached(), First: run.Position, Last: run.Position})
		}
	}
	for _, s := range later {
		t.state.RunList.Splice(s.FirstPlace(), s.LastPlace(), "")
	}
}
