package runstore

import "math"

// Dwarfs reports whether the rows of a cell's oldest run are on average over four times the size of a newer one's. A few of
// the new rows may then hide most of its bytes, and only a merge can tell. A run that has had such a probe dwarfs none.
func (old Weight) Dwarfs(newer Weight, probed bool) bool {
	return newer.rowBytes() < old.dwarfedBelow(probed)
}

func (old Weight) dwarfedBelow(probed bool) uint64 {
	if old.Rows == 0 || probed {
		return 0
	}
	return old.Bytes / old.Rows / 4
}

func (old Weight) rowBytes() uint64 {
	if old.Rows == 0 {
		return math.MaxUint64
	}
	return old.Bytes / old.Rows
}

// A Probe works out whether a merge leaves its run Probed. One that adds a quarter pays for the next probe, which keeps
// rewriting in proportion to what was written.
type Probe struct {
	oldest, newer Weight
	begun, probed bool
}

// See takes the merge's runs, oldest first.
func (p *Probe) See(run *Run, facts *Facts) {
	if weight := (Weight{run.Bytes, facts.Rows}); p.begun {
		p.newer, p.probed = p.newer.plus(weight), p.probed || p.oldest.Dwarfs(weight, false)
	} else {
		p.oldest, p.begun, p.probed = weight, true, facts.Probed
	}
}

// Probed gives the answer.
func (p *Probe) Probed() bool { return p.probed && p.oldest.Outweighs(p.newer, 4, true) }
