package check

import (
	"slices"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A swap is what an ingest's result says of the cells that it replaces. If they are as its writer read them, their
// files go in the version in which the result's come.
type swap struct {
	table *table
	cells *tampv1.ListFilesRequest
	// read holds each cell's version, as the writer read it.
	read map[*cellKey]uint64
	// foreign is true if they were read in another incarnation than the token's.
	foreign bool
	// version is that of the listing.
	version uint64

	// sent is when the result was first sent, and done when it was first known to have committed, or never.
	sent, done time.Duration
	refused    bool
}

func (c *Checker) swapOf(l *lease, request *tampv1.Replacement) *swap {
	if request == nil {
		return nil
	}
	cells := request.GetCells()
	if cells == nil {
		cells = &tampv1.Cells{}
	}
	s := &swap{
		table: c.table(request.GetTableId()), cells: filterOf(cells), read: map[*cellKey]uint64{},
		foreign: request.GetIncarnation() != l.token.incarnation, version: request.GetVersion(), sent: never, done: never,
	}
	for _, cell := range request.GetRead() {
		s.read[c.cellKey(cellKey{cell.GetPartition(), cell.GetWindow()})] = cell.GetWritten()
	}
	return s
}

func filterOf(cells *tampv1.Cells) *tampv1.ListFilesRequest {
	return &tampv1.ListFilesRequest{Partition: cells.Partition, MinWindow: cells.MinWindow, MaxWindow: cells.MaxWindow}
}

// readAfter returns a time before which the table had not passed the version that was read.
func (s *swap) readAfter() (at time.Duration) {
	for _, r := range s.table.reads {
		if r.version <= s.version {
			at = max(at, r.sent)
		}
	}
	return at
}

// note follows each call that carried the swap's result.
func (s *swap) note(u use) {
	if s.sent == never {
		s.table.swaps = append(s.table.swaps, s)
	}
	s.sent = min(s.sent, u.sent)
	if u.saysCommitted() {
		s.done = min(s.done, u.received)
	}
	s.refused = s.refused || u.verdict == conflict || u.saysLost()
}

// swappedFrom is when a swap that can have met a file, which did not exist before some time, was first sent.
func (t *table) swappedFrom(f *file, existsFrom time.Duration) time.Duration {
	from := never
	for _, s := range t.swaps {
		if cell := f.cellOrDeclared(); (!s.refused || s.done != never) && existsFrom <= s.done && cell != nil && coversCell(s.cells, *cell) {
			from = min(from, s.sent)
		}
	}
	return from
}

// hasRead reports whether the swap's writer can have read all the rows that went into a file.
func (s *swap) hasRead(f *file) bool {
	version, listed := s.read[f.place.cell.key]
	return listed && f.written.version <= version && f.written.shown <= s.sent
}

// A writing says how new a file's rows are: the last version of an ingest that went into it, and for the ingests whose
// version is not known, when the last of them was first shown.
type writing struct {
	version uint64
	shown   time.Duration
}

func (l *lease) writingOf(out *file) (w writing) {
	if l.kind == ingest && l.version == 0 {
		return writing{shown: out.firstShown}
	} else if l.kind == ingest {
		return writing{version: l.version}
	}
	for _, input := range l.inputs {
		w = writing{max(w.version, input.written.version), max(w.shown, input.written.shown)}
	}
	return w
}

// dropSwapped takes the files that a result replaces out of the model. If its version is known, it comes after that
// version's jobs and before its ingests. Otherwise later ingests may already have been applied, and they stay.
func (p *replay) dropSwapped(l *lease) {
	s := l.result.swap
	if s == nil || l.swapped {
		return
	}
	l.swapped = true
	p.verified("replacements of cells")
	p.checkReadAfterDeletions(l)
	if s.table != p.table || s.foreign {
		p.violate(3, "stale replacement", by(l.result.first), "%v replaced cells of %v that were read elsewhere", l.token, p.table)
	}
	for _, cell := range p.table.cellOrder {
		if !coversCell(s.cells, *cell.key) {
			continue
		}
		// A job whose outputs were seen came first, although no answer said so.
		for assumed := true; assumed; {
			assumed = slices.ContainsFunc(cell.files.Items(), func(f *file) bool { return s.hasRead(f) && p.assume(certainOf(f.replacers())) })
		}
		for _, f := range cell.files.Items() {
			switch {
			case !f.live:
			case s.hasRead(f):
				p.drop(f)
			case l.version != 0 && f.written.version != 0 && !p.assumeReplaced(f):
				p.violate(1, "write replaced unread", by(f.maker.result.first, l.acknowledged), "%v replaced cell %v, although %v was written after it was read", l.token, *cell.key, f)
				p.drop(f)
			}
		}
	}
}

// assumeSwapped looks for an unanswered result that replaced a file's cell.
func (p *replay) assumeSwapped(f *file) bool {
	if len(p.table.swaps) == 0 {
		return false
	}
	var candidates []*lease
	for _, l := range p.table.leases {
		if l.result != nil && l.result.swap != nil && !l.swapped && l.result.swap.hasRead(f) {
			candidates = append(candidates, l)
		}
	}
	if l := certainOf(candidates); l != nil && p.assume(l) {
		return true
	}
	candidates = slices.DeleteFunc(candidates, p.dropsListedFile)
	// One that added files which were never shown is the least likely.
	return slices.ContainsFunc(candidates, func(l *lease) bool { return len(l.result.files) == 0 && p.assume(l) }) ||
		f.cut == nil && slices.ContainsFunc(candidates, p.assume)
}

// dropsListedFile reports whether a replacement of cells would take away a file of the listing that is being explained.
func (p *replay) dropsListedFile(l *lease) bool {
	s := l.result.swap
	listed := func(f *file) bool { return f.lastRead != nil && f.lastRead.stamp == p.by && s.hasRead(f) }
	return slices.ContainsFunc(p.table.cellOrder, func(in *cell) bool {
		return coversCell(s.cells, *in.key) && slices.ContainsFunc(in.files.Items(), listed)
	})
}

// checkConflict demands a cause for a conflict. A merge is none.
func (c *Checker) checkConflict(l *lease, u use) {
	if u.result == nil || u.result.swap == nil {
		c.violate(6, "wrong verdict", by(u.stamp), "%v got a conflict, and replaces no cells", l.token)
		return
	}
	c.verified("conflicts")
	s, t := u.result.swap, l.table
	if s.done != never {
		c.violate(6, "commit denied", by(l.acknowledged, u.stamp), "%v committed, and got a conflict for the same result", l.token)
	}
	changed := func(other *lease) bool {
		if other == l || other.result == nil || other.result.first.sent > u.received {
			return false
		}
		if other.kind == attempt {
			return other.replacement && len(other.inputRuns) > 0 && coversCell(s.cells, *other.inputRuns[0].cell)
		}
		return other.result.swap != nil || slices.ContainsFunc(other.result.cells, func(cell *cellKey) bool {
			return coversCell(s.cells, *cell) && (other.version == 0 || other.version > s.read[cell])
		})
	}
	if s.table == t && !s.foreign && !t.mayBeDeleting(s.cells, min(s.readAfter(), u.sent), u.received) &&
		!slices.ContainsFunc(t.cuts, func(k *cut) bool { return k.sent < u.received }) && !slices.ContainsFunc(t.leases, changed) {
		c.violate(5, "false conflict", by(u.stamp), "%v got a conflict, although nothing but merges changed its cells", l.token)
	}
}

// erasesRuns reports whether a result surely took runs away. The cells that its writer read may since have merged to nothing.
func (t *table) erasesRuns(l *lease) bool {
	if l.result.swap == nil {
		return false
	}
	for cell, written := range l.result.swap.read {
		emptied := func(job *lease) bool {
			took := slices.ContainsFunc(job.inputs, func(f *file) bool { return f.written.version == 0 || f.written.version >= written })
			return took && job.result != nil && len(job.result.files) == 0 && job.result.first.sent < l.acknowledged.received
		}
		if !slices.ContainsFunc(t.attempts[cell], emptied) {
			return true
		}
	}
	return false
}
