package runstore

import (
	"github.com/quarrystone/tamp/internal/core/intact"
)

// Runs are most of a node's memory, and may lie there for months. The replicas' digests are of runs as they were
// added, so they do not show a bit that flips later. Each page and slab therefore has a sum, which is checked before
// its runs are listed, saved, copied or made into a job. Planning does not check: it reads the same pages again and again.

// Check checks all that holds a span's runs.
func (l *List) Check(s Span) {
	if slab := l.slabOf(s.Cell); slab != nil {
		checkSum(sumRecords(slab.packed.String()), slab.sum)
		if slab.whole || s.First >= slab.first {
			return
		}
	}
	last := s.LastPlace()
	l.pages.ascend(s.FirstPlace(), func(p page) bool {
		p.check()
		return p.last.before(&last)
	})
}

func (p *page) check() { checkSum(sumRecords(p.data), p.sum) }

func checkSum(got, want uint64) { intact.Check("a table's runs", got, want) }
