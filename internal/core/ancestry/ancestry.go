// Package ancestry chooses the surviving files from which a lost file can be merged again.
//
// A missing file is replaced by the inputs of the merge that wrote it, and so on through the generations. Those inputs have
// the rows of all that merge's outputs, so no other output of it may be read beside them, nor any file that was merged
// from one. Say that a and b were merged into x and y, and those with c into z. If z and x are missing, the plan is
// a, b and c. It sets y aside, since a and b have its rows.
//
// The merge of a plan may also have rows of the lost file's siblings. Its caller cuts those off by the lost file's key range.
package ancestry

import (
	"iter"
	"slices"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Plan says what to merge.
type Plan struct {
	// Inputs are in the store, and are oldest first.
	Inputs []string
	// Lost are missing, have no known ancestors, and are oldest first too. Their rows are not in the inputs.
	Lost []string
	// SetAside are in the store, and are left out because their own ancestors are read.
	SetAside []string
	// OrderGuessed is set if no record gives the whole order of the inputs.
	OrderGuessed bool
	// MayLackInputs is set if a merge among Opened may have had inputs that are neither read nor named as lost.
	MayLackInputs bool
	// Opened are the merges whose inputs are read in the place of their outputs.
	Opened []*tampv1.PastMerge
	// The inputs and the lost files together, oldest first.
	sources []string
}

// IsWhole reports whether the records show that the inputs have all the rows of the lost file.
func (p Plan) IsWhole() bool { return len(p.Lost) == 0 && !p.MayLackInputs }

// With returns the inputs, and among them the files that stand in for some lost ones, by the lost ones' paths.
func (p Plan) With(standIns map[string]string) (inputs []string) {
	lost := setOf(p.Lost)
	for _, path := range p.sources {
		if !lost[path] {
			inputs = append(inputs, path)
		} else if standIn, has := standIns[path]; has {
			inputs = append(inputs, standIn)
		}
	}
	return inputs
}

func setOf(paths []string) map[string]bool {
	set := make(map[string]bool, len(paths))
	for _, path := range paths {
		set[path] = true
	}
	return set
}

// A Reading says what a plan assumes of the rows that merges dropped with their tombstones, which no record shows.
type Reading int

// In a newest-wins table, a rebuild tries these in turn.
const (
	// Plain assumes that each such tombstone is among the file's ancestors, and that no later row has its key.
	Plain Reading = iota
	// WithDeadEnds also reads the inputs of the merges that took some of the ancestors' rows and left none.
	WithDeadEnds
	// KeysWrittenAgain does so too, and takes a file that may have been moved into the oldest run to be newer than all that was merged there.
	KeysWrittenAgain
)

type planner struct {
	merges  []*tampv1.PastMerge
	makerOf func(path string) *tampv1.PastMerge
	has     func(path string) bool
	opened  map[*tampv1.PastMerge]bool
	descent map[*tampv1.PastMerge]bool
}

// Of plans the rebuild of a file. has reports whether an ancestor is in the store, and may be asked again about the same one.
func Of(path string, trace *tampv1.FileTrace, reading Reading, has func(path string) bool) Plan {
	p := &planner{merges: trace.GetMerges(), makerOf: Makers(trace), opened: map[*tampv1.PastMerge]bool{}}
	p.has = func(other string) bool { return other != path && has(other) }
	// Opening one merge can rule out a file that an earlier step has chosen, so repeat until a pass opens none.
	for {
		var plan Plan
		before := len(p.opened)
		p.descent = map[*tampv1.PastMerge]bool{}
		visited := map[*tampv1.PastMerge]bool{}
		p.visit(path, &plan, visited)
		for _, merge := range p.merges {
			if reading != Plain && merge.GetDeadEnd() && p.sharesRowsWithOpened(merge) {
				p.open(merge, &plan, visited)
			}
		}
		if len(p.opened) == before {
			p.sortOldestFirst(reading, plan.sources, plan.Lost)
			plan.Inputs = plan.With(nil)
			return plan
		}
	}
}

// Orders yields a trace, and then the same with each combination of its merges' other orders.
func Orders(trace *tampv1.FileTrace) iter.Seq[*tampv1.FileTrace] {
	return func(yield func(*tampv1.FileTrace) bool) {
		choices, merges := make([]int, len(trace.GetMerges())), slices.Clone(trace.GetMerges())
		for yield(&tampv1.FileTrace{Merges: slices.Clone(merges), Truncated: trace.GetTruncated()}) {
			// This counts as an odometer does, with a wheel for each merge.
			i := 0
			for ; i < len(merges) && choices[i] == len(trace.Merges[i].OtherOrders); i++ {
				choices[i], merges[i] = 0, trace.Merges[i]
			}
			if i == len(merges) {
				return
			}
			first := trace.Merges[i]
			merges[i] = &tampv1.PastMerge{Prefix: first.Prefix, OtherPrefixes: first.OtherPrefixes, Position: first.Position, DeadEnd: first.DeadEnd, OrderGuessed: true, MayLackInputs: true}
			for _, index := range first.OtherOrders[choices[i]].Indexes {
				merges[i].Inputs = append(merges[i].Inputs, first.Inputs[index])
			}
			choices[i]++
		}
	}
}

// Makers returns a function that finds the merge which wrote a file, or nil.
func Makers(trace *tampv1.FileTrace) func(path string) *tampv1.PastMerge {
	byPrefix := map[string]*tampv1.PastMerge{}
	for _, merge := range trace.GetMerges() {
		byPrefix[merge.GetPrefix()] = merge
		for _, prefix := range merge.GetOtherPrefixes() {
			byPrefix[prefix] = merge
		}
	}
	return func(path string) *tampv1.PastMerge {
		// A token's prefix ends with the first dash of the file's name.
		name := strings.LastIndexByte(path, '/') + 1
		return byPrefix[path[:name+strings.IndexByte(path[name:], '-')+1]]
	}
}

func (p *planner) visit(path string, plan *Plan, visited map[*tampv1.PastMerge]bool) {
	maker, present := p.makerOf(path), p.has(path)
	switch {
	case present && !p.sharesRowsWithOpened(maker):
		plan.sources = append(plan.sources, path)
		return
	case maker == nil:
		plan.Lost, plan.sources = append(plan.Lost, path), append(plan.sources, path)
		return
	case present:
		plan.SetAside = append(plan.SetAside, path)
	}
	p.open(maker, plan, visited)
}

// open reads a merge's inputs in the place of its outputs.
func (p *planner) open(maker *tampv1.PastMerge, plan *Plan, visited map[*tampv1.PastMerge]bool) {
	if !visited[maker] {
		visited[maker], p.opened[maker] = true, true
		plan.OrderGuessed = plan.OrderGuessed || maker.GetOrderGuessed()
		plan.MayLackInputs, plan.Opened = plan.MayLackInputs || maker.GetMayLackInputs(), append(plan.Opened, maker)
		for _, input := range maker.GetInputs() {
			p.visit(input, plan, visited)
		}
	}
}

// sharesRowsWithOpened reports whether a merge is opened, or descends from one that is.
func (p *planner) sharesRowsWithOpened(merge *tampv1.PastMerge) bool {
	if merge == nil || p.opened[merge] {
		return merge != nil
	}
	if _, known := p.descent[merge]; !known {
		p.descent[merge] = false
		for _, input := range merge.GetInputs() {
			if p.sharesRowsWithOpened(p.makerOf(input)) {
				p.descent[merge] = true
			}
		}
	}
	return p.descent[merge]
}
