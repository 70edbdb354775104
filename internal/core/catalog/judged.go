package catalog

import (
	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Testing 10,000 files against a long condition takes most of a second. So a leader does that in steps before it plans the round.

// testsPerStep take a few milliseconds.
const testsPerStep = 1 << 15

// A judgement says which files one round of a rewrite wants.
type judgement struct {
	round  uint32
	terms  uint64
	wanted map[judgedFile]bool
	left   []placedFile
}

type judgedFile struct {
	Position
	name, minKey string
}

type placedFile struct {
	Position
	file runstore.File
}

// TestsPerFile returns how many comparisons it may take to plan a round, for each file.
func (m *Merge) TestsPerFile() int {
	if kind := m.rewrite(); kind != nil && kind.tests != nil {
		return max(1, kind.tests(m))
	}
	return 1
}

func (m *Merge) testsOfDeletions() (tests int) {
	for _, d := range m.Table.state.DeletionsIn(m.Span().Cell, m.Table.state.Deletions.GetLast()) {
		tests += partsOf(d.Filter.GetCondition())
	}
	return tests
}

func partsOf(c *tampv1.Condition) int {
	parts := 1
	for _, group := range [][]*tampv1.Condition{c.GetAll(), c.GetAny()} {
		for _, part := range group {
			parts += partsOf(part)
		}
	}
	return parts
}

// judgement returns that of the next round, or nil.
func (m *Merge) judgement() *judgement {
	if j := m.judged; j != nil && (j.round != m.saved.GetRounds() || j.terms != m.rewrite().terms(m)) {
		m.judged = nil
	}
	return m.judged
}

// IsCostlyToPlan reports whether JudgeSome must come first.
func (m *Merge) IsCostlyToPlan() bool {
	tests, files := m.TestsPerFile(), 0
	if j := m.judgement(); tests == 1 || j != nil && len(j.left) == 0 {
		return false
	}
	for _, run := range m.Runs() {
		files += int(run.Facts().Files)
	}
	return files*tests > testsPerStep
}

// JudgeSome takes a step, and reports whether that was the last.
func (m *Merge) JudgeSome() (done bool) {
	kind := m.rewrite()
	if kind == nil {
		return true
	}
	if m.judgement() == nil {
		m.judged = &judgement{round: m.saved.GetRounds(), terms: kind.terms(m), wanted: map[judgedFile]bool{}}
		for _, run := range m.Runs() {
			for f := range run.EachFile() {
				m.judged.left = append(m.judged.left, placedFile{run.Position, *f})
			}
		}
	}
	j, wanted := m.judged, kind.wanted(m)
	for n := max(1, testsPerStep/m.TestsPerFile()); n > 0 && len(j.left) > 0; n, j.left = n-1, j.left[1:] {
		f := &j.left[0]
		key := judgedFile{f.Position, f.file.Name, f.file.MinKey}
		j.wanted[key] = j.wanted[key] || wanted(f.Position, &f.file)
	}
	return len(j.left) == 0
}

// unlessJudged uses up the judgement.
func (m *Merge) unlessJudged(wanted func(Position, *File) bool) func(Position, *File) bool {
	j := m.judgement()
	if m.judged = nil; j == nil || len(j.left) > 0 {
		return wanted
	}
	return func(position Position, f *File) bool {
		if is, judged := j.wanted[judgedFile{position, f.Name, f.MinKey}]; judged {
			return is
		}
		return wanted(position, f)
	}
}
