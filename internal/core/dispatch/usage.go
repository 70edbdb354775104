package dispatch

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/usage"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// What the leader counts of each table's load, for "tamp top". No decision depends on it.

// To find a table's depth, the leader looks at this many of its first runs, and at this many of the cells that have lately been written.
const depthRuns, depthCells = 512, 16

// Usage returns the meter. Its window is empty unless the dispatcher leads.
func (d *Dispatcher) Usage() *usage.Meter { return &d.meter }

func (d *Dispatcher) countsOf(t *catalog.Table) *usage.Counts {
	if counts := d.meter.Find(t.ID()); counts != nil {
		return counts
	}
	return d.meter.Begin(t.ID(), t.Spec().GetName())
}

func (d *Dispatcher) countsByID(id catalog.TableID) *usage.Counts {
	if counts := d.meter.Find(id); counts != nil {
		return counts
	}
	if t := d.catalog.PeekTable(id); t != nil {
		return d.countsOf(t)
	}
	return &usage.Counts{}
}

func (d *Dispatcher) countRun(t *catalog.Table, bytes uint64, facts *catalog.Facts) {
	counts := d.countsOf(t)
	if counts.IngestedBytes += float64(bytes); !facts.Inherited { // An import uploads nothing.
		counts.Uploaded(facts.Files, bytes)
	}
}

// CountCommit follows the commit of a packed result.
func (d *Dispatcher) CountCommit(id catalog.TableID, packed string, ofJob bool) {
	counts := d.countsByID(id)
	if !ofJob {
		counts.Commits++
		return
	}
	counts.Jobs++
	var result wire.Result
	result.Unpack(packed)
	for run := range runstore.Each(result.Runs) {
		counts.Merged(run.FileCount(), run.Bytes)
	}
}

// CountGrant follows the start of an attempt, which reads its inputs whether or not it commits.
func (d *Dispatcher) CountGrant(grant *wire.Outcome) {
	counts, parquet := d.countsByID(catalog.TableID(grant.GetTableId())), grant.GetLease().GetTable().GetFormat() == "parquet"
	for run := range runstore.Each(grant.GetPackedInputs()) {
		counts.ReadInput(run.FileCount(), run.Bytes, parquet)
	}
}

// countSlotTime counts an attempt's time as it passes, at each renewal and at its end, so that a job of an hour shows in every minute of it.
func (d *Dispatcher) countSlotTime(j *catalog.Job, ranMs int64, ended bool) {
	ran := min(time.Duration(ranMs)*time.Millisecond, d.now-d.ledSince)
	counted, renewed := d.countedTime[j.ID]
	d.countsOf(j.Table).SlotSeconds += max(0, ran-counted).Seconds()
	if !ended {
		d.countedTime[j.ID] = max(ran, counted)
	} else if renewed {
		delete(d.countedTime, j.ID)
	}
}

// DescribeLoad fills in the present state of a table that the meter has named. Its work is bounded, and it waits for no disk.
func (d *Dispatcher) DescribeLoad(load *tampv1.TableLoad) {
	of := d.catalog.TableByID(catalog.TableID(load.GetId()))
	if load.Dropped = of == nil || of.Dropped() || of.Spec().GetName() != load.GetName(); load.Dropped {
		return
	}
	load.Files, load.BacklogRuns = of.Files(), of.Backlog()
	measure := func(runs func(func(*catalog.Run) bool)) (whole bool) {
		var cell catalog.Cell
		var depth, seen uint64
		return of.Try(func() {
			for run := range runs {
				if run.Cell != cell {
					cell, depth = run.Cell, 0
				}
				depth, seen = depth+1, seen+1
				if load.Depth = max(load.Depth, depth); seen == depthRuns {
					break
				}
			}
		}) && seen < depthRuns
	}
	load.DepthIsLowerBound = !measure(of.Runs)
	t := d.tables[of.ID()]
	if t == nil || !load.DepthIsLowerBound {
		return
	}
	if c := t.deepCells.top(); c != nil {
		load.Depth = max(load.Depth, d.describeDeep(c).GetRuns())
		return
	}
	cells := 0
	for c := range t.timers.all {
		measure(of.RunsIn(c.Cell))
		if cells++; cells == depthCells {
			break
		}
	}
}
