package ancestry

import (
	"cmp"
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A merge lists its inputs run by run, oldest first. But within one run it lists them by key, which says nothing of their age.
// So a walk through the generations does not meet the ancestors in the order of their writes.
//
// Say that a and b were merged into x and y. A merge in parts then merged the older o with y into w, and moved x beside w
// unread. The last merge lists x before w, so a walk meets a, b and then o, whose overwritten values would win.
//
// Positions give the true order. A merge's outputs take the position of the oldest run that it holds, so whatever it read is
// newer than all that was merged at a lower position and shares a key with it. Here o was read at position 1, and a at 2.

// An age orders the files that were read by opened merges.
type age struct {
	position uint64
	// How many files are known to come first at that position.
	step int
}

func (a age) compare(b age) int {
	return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.step, b.step))
}

// sortOldestFirst puts a plan's inputs in an order in which the later of any two has the newer row for a key that both have.
func (p *planner) sortOldestFirst(inputs []string) {
	ages, newest := map[string]age{}, map[*tampv1.PastMerge]age{}
	// It gives each input of a merge the least age that is after those of the earlier inputs and their ancestors.
	var date func(merge *tampv1.PastMerge) age
	date = func(merge *tampv1.PastMerge) age {
		if latest, known := newest[merge]; known {
			return latest
		}
		latest := age{position: merge.GetPosition()}
		newest[merge] = latest
		for _, input := range merge.GetInputs() {
			if maker := p.makerOf(input); !p.opened[maker] {
				latest.step++
				ages[input] = latest
			} else if of := date(maker); of.compare(latest) > 0 {
				latest = of
			}
		}
		newest[merge] = latest
		return latest
	}
	for merge := range p.opened {
		if merge.GetPosition() == 0 {
			return // The trace does not say, so the walk's order is the best that is known.
		}
		date(merge)
	}
	slices.SortStableFunc(inputs, func(a, b string) int { return ages[a].compare(ages[b]) })
}
