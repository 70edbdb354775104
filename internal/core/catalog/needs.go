package catalog

import (
	"cmp"
	"math"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The apply must not wait for the disk, so a command's needs are tried first: see package pager. They read all that it may,
// whatever comes before it in its entry, and judge nothing. The runs of jobs and merges are always in memory.

// Ready reports whether all that an entry needs is in memory. If not, the pager wants what is missing.
func (la *lookahead) Ready(e *wire.EntryReader) bool {
	if !la.pager.HasItems() {
		return true
	}
	var b batch
	ready := true
	for e.More() {
		if la.readBatch(e, &b) != nil {
			return true // The apply says what is wrong.
		}
		steps := la.unpack(&b)
		for i := range steps {
			ready = la.readyFor(&steps[i]) && ready
		}
	}
	return ready
}

// ReadyFor is Ready for one command.
func (la *lookahead) ReadyFor(command wire.Step) bool {
	s := step{Step: command}
	s.unpack()
	return la.readyFor(&s)
}

func (la *lookahead) readyFor(s *step) bool {
	return la.addsToASlab(s) || la.pager.Try(func() { la.needs(s) })
}

// addsToASlab recognises the commonest command, which needs nothing, without reading its table or its slab.
func (la *lookahead) addsToASlab(s *step) bool {
	r := &s.result
	return r.Token.Table != 0 && r.Token.Table == r.Table && r.Rare == nil && runstore.IsOne(r.Runs) &&
		la.tables.slabPool.Has(s.slab.CellHash()) && !la.leases.verdicts.isCold(r.Token.Counter) && !la.mayBeReplayOfLost(r) && la.hasProducerInMemory(r)
}

func (la *lookahead) needs(s *step) {
	if g := s.Grant; g != nil {
		la.needsOfRuns(g.GetTable(), Cell{Partition: g.GetPartition(), Window: g.GetWindow()}, g.GetPositions())
		return
	}
	if s.Result != "" {
		la.needsOfResult(&s.result)
		return
	}
	if token, ok := s.Other.Token(); ok {
		la.leases.needsOfToken(token)
	}
	if k := kindOf(s.Other); k.needs != nil {
		k.needs(la, s.Other)
	}
}

func (la *lookahead) needsOfRuns(table uint64, cell Cell, positions []uint64) {
	if t := la.tables.table(TableID(table)); t != nil && len(positions) > 0 {
		t.state.RunList.Touch(Span{Cell: cell, First: Position(positions[0]), Last: Position(positions[len(positions)-1])})
	}
}

func (la *lookahead) needsOfMergeStep(step *wire.MergeStep) {
	la.needsOfRuns(step.GetTable(), Cell{Partition: step.GetPartition(), Window: step.GetWindow()}, step.GetPositions())
}

func (la *lookahead) needsOfSubmission(req *tampv1.SubmitJobRequest) {
	if t, inputs := la.tables.Table(req.GetTable()), req.GetInputs(); t != nil {
		la.needsOfRuns(uint64(t.state.TableID), rules.CellOf(inputs[0]), []uint64{inputs[0].GetPosition(), inputs[len(inputs)-1].GetPosition()})
	}
}

func (la *lookahead) needsOfResult(result *wire.Result) {
	var t *Table
	la.leases.needsOfToken(result.Token)
	switch open := la.leases.open.byCounter.Get(result.Token.Counter); {
	case open.job != nil:
	case open.lease != nil:
		t = open.lease.table
	default:
		t = la.tables.table(result.Token.Table)
	}
	if t == nil {
		return
	}
	la.needsOfProducer(t, result.Producer)
	la.needsOfAdding(t, result.Runs)
	la.needsOfRebuild(t, result)
	if r := result.Rare.GetReplace(); r != nil {
		most := t.mostWorkToScan(r.GetCells())
		la.triedWork += most // A scan that meets a cold page does not return.
		scan := t.scanCells(r.GetCells(), maxReplacedRuns, maxReplacementSeeks)
		la.triedWork += scan.work() - most
		t.needsOfDropping(r.GetCells())
		if scan.whole {
			_ = t.state.CheckRangeStart(r.GetCells())
		}
	}
}

func (la *lookahead) needsOfAdding(t *Table, packed string) {
	for run := range runstore.Each(packed) {
		la.needsOfEnd(t, run.Cell)
	}
}

// needsOfEnd is for a cell's next run. It has a Try of its own, so that the reads for many cells overlap.
func (la *lookahead) needsOfEnd(t *Table, cell Cell) {
	if cell = t.state.HomeCell(cell); !t.state.RunList.HasSlab(cell) && !la.pager.Full() {
		la.pager.Try(func() { t.state.RunList.Touch(endOf(cell)) })
	}
}

func endOf(cell Cell) Span { return Place{Cell: cell, Position: math.MaxUint64}.Span() }

func (la *lookahead) needsOfImport(req *tampv1.ImportRequest) {
	paths := la.pathsOfImport(req)
	paths.Table = uint64(la.tables.idToUndo(req))
	la.needsOfReservation(paths)
	if t := la.tables.Table(req.GetTable()); t != nil {
		for _, run := range req.GetRuns() {
			la.needsOfEnd(t, rules.CellOf(run))
		}
		for _, s := range req.GetSequences() {
			la.needsOfProducer(t, s.GetProducer())
		}
	}
}

func (la *lookahead) needsOfSalvage(step *wire.SalvageStep) {
	la.leases.needsOfToken(wire.TokenOf(step.Token))
	for _, list := range salvage.get(la.parts).GetLists() {
		if list.Number != step.List {
			continue
		}
		if t := la.tables.Table(list.Spec.GetName()); t != nil {
			la.needsOfAdding(t, string(list.Ingests[0].Runs))
			judged := list.Ingests[:1]
			if step.Kind == wire.SalvageStep_KIND_FORECAST {
				judged = list.Ingests
			}
			for _, in := range judged {
				la.needsOfProducer(t, in.Producer)
			}
		}
	}
}

func (la *lookahead) needsOfAlter(cmd *wire.Command) {
	req := cmd.GetAlterTable()
	t := la.tables.Table(req.GetTable())
	if t == nil {
		return
	}
	if removal := req.GetRemove(); removal != nil {
		t.needsOfRemoval(removal, cmd.GetFoundInputs())
	}
	if req.GetDrop() != nil {
		t.needsOfDropping(req.GetDrop())
	}
	if kept := t.state.HomeCell(Cell{Window: req.GetRetention().GetCutoff()}); req.GetRetention().GetSeconds() != 0 && kept.Window > t.state.LowestWindow {
		t.needsOfDropping(&tampv1.Cells{MaxWindow: new(kept.Window - 1)})
	}
}

func (la *lookahead) needsOfDropTable(req *tampv1.DropTableRequest) {
	if t := la.tables.table(TableID(req.GetId())); t != nil {
		t.state.Producers.EachRef(func(segment.Ref) {})
		t.needsOfDropping(&tampv1.Cells{})
	}
}

// A tidyPause says what this replica holds back: logging further steps of tidying, and applying them.
type tidyPause struct{ logging, applying bool }

// PauseTidying holds back further steps. A leader applies those that it has logged, since all else would wait behind them.
func (c *Catalog) PauseTidying(paused, appliesLogged bool) {
	c.state.tables.tidyPaused = tidyPause{paused, paused && !appliesLogged}
}

func (la *lookahead) needsOfTidy(id uint64) {
	if la.tables.tidyPaused.applying {
		la.pager.Postpone()
	} else if t := la.tables.table(TableID(id)); t != nil {
		budget := tidyOldRunsPerEntry
		for _, m := range t.state.RunList.Marks {
			budget = t.needsOfMark(m, budget)
		}
	}
}

func (t *Table) needsOfDropping(cells *tampv1.Cells) {
	t.needsOfMark(runstore.Mark{Cells: cells, Through: t.state.LastPosition, Next: runstore.FirstPlaceIn(cells)}, tidyRunsPerEntry)
}

// needsOfMark goes at least as far as tidyMark would, and returns what is left of the budget.
func (t *Table) needsOfMark(m runstore.Mark, budget int) int {
	for end := (runstore.StretchEnd{Next: m.Next, More: true}); end.More && budget > 0; budget -= table.TidySeekCost {
		var (
			first, last Place
			filesOver   uint64 // A step that has begun is finished.
		)
		end = t.state.RunList.Stretch(m.Cells, m.Through, end.Next, func(run *Run) bool {
			first, last = cmp.Or(first, run.Place), run.Place
			files := run.Facts().Files
			if budget <= 0 {
				filesOver += files
			}
			budget -= table.TidyCost(files)
			return filesOver < tidyStepFiles+files
		})
		if first.Position != 0 {
			t.state.RunList.Touch(first.Span())
			t.state.RunList.Touch(endOf(last.Cell))
		}
	}
	return budget
}
