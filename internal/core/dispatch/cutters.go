package dispatch

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Full runs, and jobs with cut keys, are only for cutters: workers that honour cut keys. When another worker's claim
// meets such work, it is set aside, and offered to cutters alone. Each claim of a cutter then brings a little of it
// back. So a fleet without cutters looks at it once, and a fleet of cutters never sets anything aside.

// A merge that waits for cuts is given up once no cutter has asked for this long.
const cutterPatience = 10 * time.Minute

// setAside is a table's work for cutters.
type setAside struct {
	asideCells []catalog.Cell
	isAside    map[catalog.Cell]bool
	// The table is among its format's tables for cutters.
	listedAside bool
}

func (t *table) listForCutters() {
	if !t.listedAside {
		t.listedAside = true
		t.format.forCutters = append(t.format.forCutters, t)
	}
}

// setCellAside notes a cell whose full runs were passed over.
func (t *table) setCellAside(c catalog.Cell) {
	if t.isAside == nil {
		t.isAside = map[catalog.Cell]bool{}
	}
	if !t.isAside[c] {
		t.isAside[c], t.asideCells = true, append(t.asideCells, c)
		t.listForCutters()
	}
}

// setCutsAside notes a table that leaves the queue while it has jobs with cut keys.
func (d *Dispatcher) setCutsAside(t *table) {
	if d.dueCut(t) != nil {
		t.listForCutters()
		d.waitingForCutters = append(d.waitingForCutters, t)
	}
}

// giveUpWithoutCutters ends merges whose cuts no worker is left to do, which frees their smaller runs. It follows
// the planning of an entry's grants, so that it takes no lease from a cutter that has just come.
func (d *Dispatcher) giveUpWithoutCutters() {
	for _, t := range d.waitingForCutters {
		w := d.dueCut(t)
		if w == nil || d.now-t.format.cutterSeen < cutterPatience || t.unsettled > 0 || w.Merge().HasRunningPart() {
			continue
		}
		delete(d.retries.due, w.ID)
		cancel := &tampv1.CancelJobRequest{Table: t.Spec().GetName(), Job: uint64(w.ID)}
		d.decisions = append(d.decisions, &wire.Command{Op: &wire.Command_CancelJob{CancelJob: cancel}})
	}
	d.waitingForCutters = nil
}

// noteCutter brings one table back for a cutter's claim, and the next of its cells that may have work. It returns the table, or nil.
func (d *Dispatcher) noteCutter(f *format) *table {
	f.cutterSeen = d.now
	if len(f.forCutters) == 0 {
		return nil
	}
	t := f.forCutters[0]
	f.forCutters, t.listedAside = f.forCutters[1:], false
	if t.Dropped() {
		return nil
	}
	t.enqueue()
	for n, before := 0, t.turns.len; n < maxMisses && len(t.asideCells) > 0 && t.turns.len == before; n++ {
		c := t.asideCells[0]
		t.asideCells = t.asideCells[1:]
		delete(t.isAside, c)
		// It is scanned now, or another worker's claim could set it aside again before this one saw it.
		if s := newScan(t.Table, onlyCell(c)); s != nil {
			if _, done := d.scanTurn(s); !done {
				d.scans = append(d.scans, s)
			}
		}
	}
	if len(t.asideCells) > 0 {
		t.listForCutters()
	}
	return t
}
