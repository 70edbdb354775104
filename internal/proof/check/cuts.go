package check

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A cut is an operator's removal of some cells, or of a file that is a run by itself. No answer gives its
// version, so it is applied run by run, when a listing or a result cannot be explained without it.
type cut struct {
	request *tampv1.AlterTableRequest
	// cells is nil for the removal of a file.
	cells *tampv1.ListFilesRequest
	sent  time.Duration
	// acknowledged is the first answer that said it was done.
	acknowledged stamp
	refused      bool
}

func (c *Checker) addCut(at stamp, request *tampv1.AlterTableRequest, done bool) {
	var cells *tampv1.ListFilesRequest
	switch drop := request.GetDrop(); {
	case drop != nil:
		cells = &tampv1.ListFilesRequest{Partition: drop.Partition, MinWindow: drop.MinWindow, MaxWindow: drop.MaxWindow}
	case request.GetRetention().GetSeconds() != 0:
		cells = &tampv1.ListFilesRequest{MaxWindow: new(request.GetRetention().GetCutoff() - 1)}
	case request.GetRemove() == nil || request.GetRemove().GetDryRun():
		return
	}
	t := c.table(request.GetId())
	i := slices.IndexFunc(t.cuts, func(k *cut) bool { return proto.Equal(k.request, request) })
	if i < 0 {
		i, t.cuts = len(t.cuts), append(t.cuts, &cut{request: request, cells: cells, sent: never, acknowledged: stamp{received: never}})
	}
	k := t.cuts[i]
	k.sent, k.refused = min(k.sent, at.sent), k.refused || at.answered() && !done
	if done && at.received < k.acknowledged.received {
		k.acknowledged = at
	}
}

func (k *cut) covers(r *run) bool {
	if k.cells == nil {
		return len(r.files) == 1 && r.files[0].object.path == k.request.GetRemove().GetPath()
	}
	cell := r.cellOrDeclared()
	return cell != nil && coversCell(k.cells, *cell)
}

func (r *run) cellOrDeclared() *cellKey {
	switch {
	case r.cell != nil || r.maker == nil:
		return r.cell
	case len(r.maker.inputs) > 0:
		return r.maker.inputs[0].cellOrDeclared()
	}
	return r.maker.result.cells[slices.Index(r.maker.result.runs, r)]
}

// firstCut returns the earliest cut that can have met a run which did not exist before some time, or nil.
// An override raises revisions, so after one a retry may be refused although the request was carried out.
func (c *Checker) firstCut(t *table, r *run, existsFrom time.Duration) (first *cut) {
	for _, k := range t.cuts {
		possible := !k.refused || k.acknowledged.answered() || c.overridden != never
		if possible && existsFrom <= k.acknowledged.received && k.covers(r) && (first == nil || k.sent < first.sent) {
			first = k
		}
	}
	return first
}

// inputsTakenFrom is when an operator first asked for something that ends an attempt's job.
func (c *Checker) inputsTakenFrom(l *lease) time.Duration {
	from := never
	for _, input := range l.inputs {
		if k := c.firstCut(l.table, input, l.granted.sent); k != nil {
			from = min(from, k.sent)
		}
		for _, f := range input.files {
			if f.object.replacement != nil && !l.replacement {
				from = min(from, f.object.replacement.sent)
			}
		}
	}
	return from
}

// assumeCut takes a run away if a cut can have. A cell goes whole, so its older runs must go too.
func (p *replay) assumeCut(r *run) bool {
	if r.cut == nil || r.cut.sent > p.by.received || !r.live {
		return false
	}
	// A cut that was done before a listing which showed the run has spared it.
	if r.lastRead != nil {
		if k := p.firstCut(p.table, r, r.lastRead.sent); k == nil || k.sent > p.by.received {
			return false
		}
	}
	r.live = false
	r.place.cell.runs.Delete(r)
	r.place.cell.recount = true
	r.lose()
	p.verified("runs dropped")
	if r.cut.cells != nil && !slices.ContainsFunc(p.table.cuts, func(k *cut) bool { return k.cells == nil && k.covers(r) }) {
		if older := p.survivor(r.place.cell, 1, r.place.position); older != nil {
			p.violate(3, "cell dropped in part", by(p.by), "%v is gone, and %v, which is older, is not", r, older)
		}
	}
	return true
}

// lose marks the ingested rows that a run stands for as gone.
func (r *run) lose() {
	r.lost = true
	for _, input := range r.maker.inputs {
		input.lose()
	}
}

// checkNotCut checks a listed run against the cuts that were acknowledged before the listing was asked for.
func (p *replay) checkNotCut(r *read, shown *run) {
	for _, k := range p.table.cuts {
		if k.acknowledged.received >= r.sent || !k.covers(shown) {
			continue
		}
		oldest := shown
		for len(oldest.maker.inputs) > 0 && oldest.maker.inputs[0].maker != nil {
			oldest = oldest.maker.inputs[0]
		}
		if k.cells == nil || oldest.maker.acknowledged.received < k.sent {
			p.violate(2, "dropped run listed", by(k.acknowledged, r.stamp), "%v shows %v after its removal", p.table, shown)
		}
	}
}

// mayHaveExpired reports whether retention can be why an ingest's result was called invalid.
func (t *table) mayHaveExpired(r *result, at time.Duration) bool {
	return slices.ContainsFunc(t.cuts, func(k *cut) bool {
		return k.request.GetRetention() != nil && k.sent < at && slices.ContainsFunc(r.cells, func(cell *cellKey) bool { return coversCell(k.cells, *cell) })
	})
}

// addReplacement notes an ingest that asks to take a quarantined run's place.
func (c *Checker) addReplacement(at stamp, l *lease, path string) {
	l.replacement, l.replaces = true, c.object(path)
	if first := l.replaces.replacement; first == nil || at.sent < first.sent {
		l.replaces.replacement = &at
	}
}

// becomeAttempt has a replacement judged as the one attempt at a job of its own, with the old run as input.
func (l *lease) becomeAttempt() {
	if old := l.replaces.run; old != nil && l.kind == ingest {
		l.kind, l.job, l.inputs = attempt, 1<<63|l.token.counter, []*run{old}
		old.takers = append(old.takers, l)
		l.name.altered = min(l.name.altered, l.granted.sent)
	}
}
