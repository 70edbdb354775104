package sim

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// startReplacer lists some cells and replaces them, in a race with the writers and the merges.
func startReplacer(c *client) {
	var rest func()
	rest = func() {
		c.after(c.between(0, time.Second), func() {
			if !c.weather.drained {
				c.replaceCells(c.anyTable(), rest)
			}
		})
	}
	rest()
}

func (c *client) replaceCells(spec *tampv1.TableSpec, done func()) {
	cells := pick(c.world, &tampv1.Cells{}, &tampv1.Cells{Partition: new("p")}, &tampv1.Cells{MaxWindow: new(int64(-1))}, &tampv1.Cells{Partition: new(""), MinWindow: new(int64(0)), MaxWindow: new(int64(0))})
	list := &tampv1.ListFilesRequest{Table: spec.GetName(), Partition: cells.Partition, MinWindow: cells.MinWindow, MaxWindow: cells.MaxWindow}
	c.read(&check.Read{Request: &check.Read_List{List: list}}, func(r *check.Read) {
		if r.GetTable() == nil {
			done()
			return
		}
		c.call(&tampv1.Call{Request: &tampv1.Call_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: spec.GetName()}}}, func(a *tampv1.Answer) {
			if a.GetLease() == nil {
				done()
				return
			}
			h := c.hold(a.GetLease(), done)
			h.work(func() { h.commitReplacement(spec, r, cells) })
		})
	})
}

func (h *holder) commitReplacement(spec *tampv1.TableSpec, listing *check.Read, cells *tampv1.Cells) {
	table := listing.GetTable()
	replacement := &tampv1.Replacement{TableId: table.GetId(), Incarnation: table.GetIncarnation(), Cells: cells, Version: new(table.GetVersion())}
	replacement.KeysStay, replacement.RemoveRows = true, true // It copies no row that it has read.
	for _, run := range listing.GetRuns() {
		i := slices.IndexFunc(replacement.GetRead(), func(c *tampv1.CellVersion) bool {
			return c.GetPartition() == run.GetPartition() && c.GetWindow() == run.GetWindow()
		})
		if i < 0 {
			i = len(replacement.GetRead())
			replacement.Read = append(replacement.Read, &tampv1.CellVersion{Partition: run.GetPartition(), Window: run.GetWindow()})
		}
		replacement.Read[i].Written = max(replacement.GetRead()[i].GetWritten(), run.GetWritten())
	}
	u, request := h.newUpload(), &tampv1.CommitRequest{Replace: replacement}
	for range h.IntN(3) {
		run := u.run(h.rows(h.Rand, spec))
		run.Partition, run.Window = pick(h.world, "", "p"), pick[int64](h.world, 0, -3600)
		request.Runs = append(request.Runs, run)
	}
	h.dropped[table.GetId()] = true
	u.put(func() { h.commit(request, func(tampv1.VerdictKind) {}) })
}
