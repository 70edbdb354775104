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
//
// One case is left to the digest. Say that a merge into the oldest run drops the key k with its tombstone, and that a later file
// with k is then moved into that run unread. The next merge may list that file first, although it is the newest. See Reading.

// An age orders the files that were read by opened merges.
type age struct {
	position uint64
	// How many files are known to come first at that position.
	step int
}

func (a age) compare(b age) int {
	return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.step, b.step))
}

func later(a, b age) age {
	if a.compare(b) < 0 {
		return b
	}
	return a
}

// sortOldestFirst sorts lists of a plan's files, so that the later of any two has the newer row for a key that both have.
// It gives each input of a merge the least age that is after those of the earlier inputs and their ancestors.
func (p *planner) sortOldestFirst(reading Reading, lists ...[]string) {
	opened := slices.DeleteFunc(slices.Clone(p.merges), func(merge *tampv1.PastMerge) bool { return !p.opened[merge] })
	if len(opened) == 0 {
		return
	}
	oldest := slices.MinFunc(opened, func(a, b *tampv1.PastMerge) int { return cmp.Compare(a.Position, b.Position) }).Position
	if oldest == 0 {
		return // The trace does not say, so the walk's order is the best that is known.
	}
	ages, newest := map[string]age{}, map[*tampv1.PastMerge]age{}
	// The newest that any merge into the oldest run has read so far. Only those merges drop tombstones.
	var mayBeDropped age
	for _, merge := range slices.Backward(opened) {
		latest, mayHaveMoved := age{position: merge.Position}, len(merge.Inputs)
		if reading == KeysWrittenAgain && merge.Position == oldest {
			mayHaveMoved = p.afterLastInputFromAbove(merge)
		}
		for i, input := range merge.Inputs {
			if maker := p.makerOf(input); p.opened[maker] {
				latest = later(latest, newest[maker])
				continue
			}
			if i >= mayHaveMoved {
				latest = later(latest, mayBeDropped)
			}
			latest.step++
			ages[input] = latest
		}
		if newest[merge] = latest; merge.Position == oldest {
			mayBeDropped = later(mayBeDropped, latest)
		}
	}
	for _, list := range lists {
		slices.SortStableFunc(list, func(a, b string) int { return ages[a].compare(ages[b]) })
	}
}

// afterLastInputFromAbove returns the index after a merge's last input that an opened merge wrote at a higher position, or 0.
// The inputs before that one are likely to be older than its ancestors.
func (p *planner) afterLastInputFromAbove(merge *tampv1.PastMerge) int {
	for i, input := range slices.Backward(merge.Inputs) {
		if maker := p.makerOf(input); p.opened[maker] && maker.Position > merge.Position {
			return i + 1
		}
	}
	return 0
}
