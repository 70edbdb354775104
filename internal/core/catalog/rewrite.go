package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A rewrite is a Merge that also changes rows. It is reserved, cut, retried and narrowed as any other. But a chore finds its
// runs, it takes only the files that its kind wants, and its jobs go only to workers that declare a capability.

// A rewriteKind is all that differs between rewrites.
type rewriteKind struct {
	// capability follows the table's format in the name that a worker must declare.
	capability string
	// admits reports whether the table has any use for such a rewrite of a cell now.
	admits func(t *Table, cell Cell) bool
	// wanted returns a test of the files that the merge must rewrite.
	wanted func(m *Merge) func(Position, *File) bool
	// tests, if set, returns how many comparisons that may take for one file.
	tests func(m *Merge) int
	// inPlace reports whether each of those can be rewritten by itself. Otherwise it is packed with its island, and parts in place only cut.
	inPlace func(t *Table) bool
	// terms returns a number that fixes what an attempt does, from its grant to its commit.
	terms func(m *Merge) uint64
	// describe tells that to the worker, and stamp notes it in the outputs.
	describe func(j *Job) *tampv1.Rewrite
	stamp    func(j *Job, outputs []File)
}

// rewriteKinds is filled while the program starts.
var rewriteKinds = map[wire.RewriteKind]*rewriteKind{}

func init() {
	register[*wire.Command_StartRewrites]((*wire.Command).GetStartRewrites, command[*wire.StartRewrites]{
		gate: (*shardState).RefuseWrite, check: unchecked[*wire.StartRewrites], tableID: (*wire.StartRewrites).GetTable,
		needs: (*lookahead).needsOfRewrites, apply: (*applier).startRewrites,
		work: func(_ *lookahead, req *wire.StartRewrites) int { return len(req.GetStarts()) },
	})
}

// RewriteCapability returns what a worker declares to get the table's jobs of a kind of rewrite.
func (t *Table) RewriteCapability(kind wire.RewriteKind) string {
	if kind == wire.RewriteKind_REWRITE_KIND_DELETE && t.state.IsSweeping() {
		return sweeping
	}
	if kind == wire.RewriteKind_REWRITE_KIND_ADD_COLUMNS {
		return t.NeededOfWorkers() // Every merge writes all the table's columns.
	}
	return t.state.Spec.GetFormat() + rewriteKinds[kind].capability
}

// RoomForRewrites returns how many more may start.
func (t *Table) RoomForRewrites() int {
	if !t.Merging() {
		return 0
	}
	return max(0, table.MaxOpenRewrites-len(t.merges))
}

// OpenRewrites returns how many of the table's open merges are rewrites.
func (t *Table) OpenRewrites() (n int) {
	for _, m := range t.merges {
		if m.saved.GetRewrite() != wire.RewriteKind_REWRITE_KIND_NONE {
			n++
		}
	}
	return n
}

func (la *lookahead) needsOfRewrites(req *wire.StartRewrites) {
	for _, s := range req.GetStarts() {
		la.pager.Try(func() {
			la.needsOfRuns(req.GetTable(), Cell{Partition: s.GetPartition(), Window: s.GetWindow()}, s.GetPositions())
		})
	}
}

func (ap *applier) startRewrites(req *wire.StartRewrites) *wire.Outcome {
	t := ap.tables.table(TableID(req.GetTable()))
	ap.noteColumnsAdded(t, req.GetColumnsAddedBefore())
	for _, s := range req.GetStarts() {
		if t == nil || !t.MayStart(s) {
			continue
		}
		positions := wire.Convert[Position](s.GetPositions())
		for _, position := range positions {
			if t.Reserved(position) {
				ap.cancel(t.yieldingJob(position))
			}
		}
		if m := ap.jobs.startMerge(t, Cell{Partition: s.GetPartition(), Window: s.GetWindow()}, positions, &wire.MergeRound{MayCut: true, Rewrite: s.GetKind()}); m != nil {
			ap.observer.RoundEnded(m)
		}
	}
	return &wire.Outcome{}
}

// MayStart reports whether a rewrite is wanted, and no job keeps its runs from it. It reads none of them.
func (t *Table) MayStart(s *wire.RewriteStart) bool {
	kind := rewriteKinds[s.GetKind()]
	if t.RoomForRewrites() == 0 || kind != nil && !kind.admits(t, Cell{Partition: s.GetPartition(), Window: s.GetWindow()}) {
		return false
	}
	return !slices.ContainsFunc(s.GetPositions(), func(p uint64) bool {
		return t.Reserved(Position(p)) && (s.GetKind() != wire.RewriteKind_REWRITE_KIND_DELETE || t.yieldingJob(Position(p)) == nil)
	})
}

func (m *Merge) rewrite() *rewriteKind {
	if m == nil || m.saved.GetRewrite() == wire.RewriteKind_REWRITE_KIND_NONE {
		return nil
	}
	return rewriteKinds[m.saved.GetRewrite()]
}

// Rewrites reports whether the merge is a rewrite, and if so whether it rewrites each file in place.
func (m *Merge) Rewrites() (rewrites, inPlace bool) {
	kind := m.rewrite()
	return kind != nil, kind != nil && kind.inPlace(m.Table)
}

// Islands is [Islands] for some of the merge's runs, with the files marked that a rewrite wants. The merge may be nil.
func (m *Merge) Islands(runs []Run) []table.Island {
	if kind := m.rewrite(); kind != nil {
		return table.IslandsOf(runs, m.unlessJudged(kind.wanted(m)))
	}
	return Islands(runs)
}

// rewrite returns nil for a job that only merges or cuts.
func (j *Job) rewrite() *rewriteKind {
	kind := j.merge.rewrite()
	if kind == nil || j.part.GetPosition() != 0 && !kind.inPlace(j.Table) {
		return nil
	}
	return kind
}

// RewriteKind returns what the job does to its rows.
func (j *Job) RewriteKind() wire.RewriteKind {
	if j.rewrite() == nil {
		return wire.RewriteKind_REWRITE_KIND_NONE
	}
	return j.merge.saved.GetRewrite()
}

// Needs returns the capability that a grant of the job must name, or "".
func (j *Job) Needs() string {
	switch {
	case j.rewrite() != nil:
		return j.Table.RewriteCapability(j.RewriteKind())
	case j.Slice() != nil:
		return j.Table.SliceCapability()
	}
	return j.Table.NeededOfWorkers()
}

func (j *Job) fixTerms() {
	if kind := j.rewrite(); kind != nil {
		j.terms = kind.terms(j.merge)
	}
}

func (j *Job) describeRewrite() *tampv1.Rewrite {
	if kind := j.rewrite(); kind != nil {
		return kind.describe(j)
	}
	return nil
}

// stampOutputs notes in a job's outputs what has been done to their rows.
func (j *Job) stampOutputs(outputs []File) {
	j.inheritCleared(outputs)
	j.inheritFolded(outputs)
	if kind := j.rewrite(); kind != nil {
		kind.stamp(j, outputs)
	}
}
