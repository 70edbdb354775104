package table

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// It offers at most this many other orders of one merge's inputs.
const maxGuesses = 16

type Ancestor struct {
	Origin runstore.Origin
	Name   string
	// The number of the first backup that names it, or NoBackup.
	Backup uint64
	// That of its record's successor.
	rank uint64
	// Mark stands for its rows, or is 0.
	Mark uint32
	// Unnamed is set for an input that Tamp has deleted, and of which no record has more than a count.
	Unnamed bool
}

const NoBackup = math.MaxUint64

func isKept(backup uint64) bool { return backup != 0 && backup != NoBackup }

// An Age orders files by their first rows. Tokens alone would not do, since a block's tokens are used long after their issue.
type Age struct{ backup, counter uint64 }

func (a Age) compare(b Age) int {
	return cmp.Or(cmp.Compare(a.backup, b.backup), cmp.Compare(a.counter, b.counter))
}

// A PastMerge is what the records of removed files say of one job, or of the slices that replaced some files together.
type PastMerge struct {
	// Tokens wrote the outputs. The least is first.
	Tokens []runstore.Origin
	// Position is that of the run which the outputs joined.
	Position runstore.Position
	// making is that of the records' successor.
	making string
	// The inputs, oldest first. They are in one list, unless a backup kept some of them below level 5.
	lists [][]Ancestor
	// One of the records has lost some of its files, as one of unneeded imports has lost Tamp's own.
	thinned bool
	// Whole is set if the lists are known to have every input, deleted ones included.
	Whole bool
}

// withDeleted puts the inputs whose records are gone among those that still have one. It reports whether the result is known to have them all.
func (m *PastMerge) withDeleted(named []Ancestor) (inputs []Ancestor, whole bool) {
	switch {
	case m.making == "":
		return named, false
	case m.thinned:
		return append(named, Ancestor{Unnamed: true}), false
	case len(named) > 0 && named[0].rank == 0:
		return named, true
	}
	making := runstore.ParseMaking(m.making)
	if making.InputFiles == 0 {
		// At level 5, a gap in the ranks stands for one file or more, and nothing shows that the last rank is gone.
		var rank uint64
		for _, in := range named {
			if in.rank > rank+1 {
				inputs = append(inputs, Ancestor{Unnamed: true})
			}
			inputs, rank = append(inputs, in), in.rank
		}
		return inputs, false
	}
	all, names := runstore.Successor{Marks: making.InputMarks}, runstore.NewReader(making.InputNames)
	for i := range making.InputFiles {
		in := Ancestor{Unnamed: true, Mark: all.MarkOf(int(i), int(making.InputFiles))}
		if names.More() {
			in = Ancestor{Origin: names.Origin(), Name: names.Text(), Backup: NoBackup, Mark: in.Mark}
		}
		if len(named) > 0 && named[0].rank <= i+1 {
			in, named = named[0], named[1:]
		}
		inputs = append(inputs, in)
	}
	return inputs, true
}

// onlyCopies reports whether the merge wrote the rows of one file to one other, as the rebuild of that file does.
func (m *PastMerge) onlyCopies() bool {
	if !m.Whole || len(m.lists[0]) > 1 {
		return false
	}
	making := runstore.ParseMaking(m.making)
	return !making.DeletedRows && making.Fold == "" && len(making.OutputRows) == 0
}

// OrderGuessed reports whether no record gives the whole order of the inputs.
func (m *PastMerge) OrderGuessed() bool { return len(m.lists) > 1 }

// Making returns nil for a merge from before level 5.
func (m *PastMerge) Making() *tampv1.Making {
	if m.making == "" {
		return nil
	}
	stored := runstore.ParseMaking(m.making)
	making := &tampv1.Making{DroppedTombstones: stored.DroppedTombstones, DeletedRows: stored.DeletedRows, DeletedCount: stored.DeletedCount, OutputRows: stored.OutputRows}
	if fold := new(tampv1.Downsampling); stored.Fold != "" && fold.UnmarshalVT([]byte(stored.Fold)) == nil {
		making.Fold = fold
	}
	for _, d := range stored.Deletions {
		making.Deletions = append(making.Deletions, &tampv1.PastDeletion{Number: d.Number, CoveredInputs: d.Covered, SparedInputs: d.Spared})
	}
	return making
}

// Offsets returns those of the inputs that ingests with offsets wrote, by their tokens' counters.
func (m *PastMerge) Offsets() map[uint64]runstore.Offsets {
	if m.making == "" {
		return nil
	}
	return runstore.ParseOffsetsList(runstore.ParseMaking(m.making).Offsets)
}

// LastRemovedCounter returns the field of State.
func (im *Image) LastRemovedCounter() uint64 { return im.state.LastRemovedCounter }

// Removals has a cell's merges, by each token that wrote outputs.
type Removals map[runstore.Origin]*PastMerge

func (im *Image) RemovalsIn(cell runstore.Cell) Removals {
	found := Removals{}
	// A commit that replaced cells has no position, and its rows did not come from the files that it removed.
	isOfCell := func(by runstore.Successor) bool { return by.At.Position != 0 && im.state.HomeCell(by.At.Cell) == cell }
	add := func(by runstore.Successor, files iter.Seq2[runstore.Origin, string], backup uint64) {
		if !isOfCell(by) {
			return
		}
		var list []Ancestor
		for from, name := range files {
			list = append(list, Ancestor{Origin: from, Name: name, Backup: backup, rank: by.Rank})
		}
		for i := range list {
			list[i].Mark = by.MarkOf(i, len(list))
		}
		if len(list) == 0 {
			return
		}
		merge := found.of(by)
		merge.thinned = merge.thinned || len(by.Marks) > len(list)*runstore.MarkBytes
		// Ranks give the order, and so does that in which a merge's kept records were written.
		if last := len(merge.lists) - 1; last >= 0 && (by.Rank != 0 || isKept(backup) && isKept(merge.lists[last][0].Backup)) {
			merge.lists[last] = append(merge.lists[last], list...)
		} else {
			merge.lists = append(merge.lists, list)
		}
	}
	for record := range im.state.UnneededLog.All {
		add(record.By, record.Files, 0) // Imports are a table's first files.
	}
	var bridges []runstore.Successor
	for k := range im.state.Kept.All {
		if by, runs := k.Parse(); runs != "" {
			add(by, k.Files, k.First)
		} else if isOfCell(by) {
			bridges = append(bridges, by)
		}
	}
	for record := range im.state.Garbage.All {
		add(record.By, record.Files, NoBackup)
	}
	for _, by := range bridges {
		if merge := found.of(by); len(merge.lists) == 0 {
			merge.lists = [][]Ancestor{nil}
		} else if merge.lists[0][0].rank != 0 {
			merge.making = by.Making // Its other records had no room for the names.
		}
	}
	for merge := range found.each {
		slices.SortStableFunc(merge.lists[0], func(a, b Ancestor) int { return cmp.Compare(a.rank, b.rank) })
		merge.lists[0], merge.Whole = merge.withDeleted(merge.lists[0])
	}
	return found
}

// of returns a successor's merge, which it adds if that is new.
func (r Removals) of(by runstore.Successor) *PastMerge {
	if r[by.From] == nil {
		merge := &PastMerge{Tokens: slices.Collect(by.Tokens), Position: by.At.Position, making: by.Making}
		for _, token := range merge.Tokens {
			r[token] = merge
		}
	}
	return r[by.From]
}

// each yields every merge once, in no order.
func (r Removals) each(yield func(*PastMerge) bool) {
	for token, merge := range r {
		if token == merge.Tokens[0] && !yield(merge) {
			return
		}
	}
}

// Outputs finds the files of a cell that the catalog still names, by the merges that wrote them.
type Outputs struct {
	byMaker map[*PastMerge][]Ancestor
	// copiers has the merge that only copied a file, by that file's origin and name.
	copiers map[Ancestor]*PastMerge
}

// OutputsIn takes the removals of the same cell.
func (im *Image) OutputsIn(cell runstore.Cell, r Removals) *Outputs {
	o := &Outputs{byMaker: map[*PastMerge][]Ancestor{}, copiers: map[Ancestor]*PastMerge{}}
	add := func(f Ancestor) {
		if maker := r[f.Origin]; maker != nil {
			o.byMaker[maker] = append(o.byMaker[maker], f)
		}
	}
	for run := range im.state.LiveRunsIn(im.state.CellsAround(cell)) {
		for f := range run.EachFile() {
			add(Ancestor{Origin: f.Origin, Name: f.Name, Mark: f.Mark()})
		}
	}
	for merge := range r.each {
		for _, in := range slices.Concat(merge.lists...) {
			add(in)
		}
		if only := merge.lists[0][0]; merge.onlyCopies() {
			o.copiers[Ancestor{Origin: only.Origin, Name: only.Name}] = merge
		}
	}
	return o
}

// Of returns a list for each of a merge's outputs: that file, and then each copy that took its place.
func (o *Outputs) Of(merge *PastMerge) (all [][]Ancestor) {
	for _, f := range o.byMaker[merge] {
		var copies []Ancestor
		for next := []Ancestor{f}; len(next) == 1; next = o.byMaker[o.copiers[Ancestor{Origin: next[0].Origin, Name: next[0].Name}]] {
			copies = append(copies, next[0])
		}
		all = append(all, copies)
	}
	slices.SortFunc(all, func(a, b []Ancestor) int {
		return cmp.Or(cmp.Compare(a[0].Origin.Counter, b[0].Origin.Counter), cmp.Compare(a[0].Name, b[0].Name))
	})
	return all
}

// PartlyForgotten returns the merges before a token's of which some outputs are still named and others are not, the latest first.
func (o *Outputs) PartlyForgotten(before runstore.Origin) (found []runstore.Origin) {
	for merge, named := range o.byMaker {
		if merge.Tokens[0].Counter < before.Counter && merge.making != "" && len(named) < len(runstore.ParseMaking(merge.making).OutputRows) {
			found = append(found, merge.Tokens[0])
		}
	}
	slices.SortFunc(found, func(a, b runstore.Origin) int { return cmp.Compare(b.Counter, a.Counter) })
	return found
}

// DeadEnds returns the merges before a token's whose outputs are neither in a record nor among some live files, the latest first.
func (r Removals) DeadEnds(before runstore.Origin, live []runstore.File) (ends []runstore.Origin) {
	hasOutput := map[runstore.Origin]bool{}
	for i := range live {
		hasOutput[live[i].Origin] = true
	}
	for merge := range r.each {
		for _, in := range slices.Concat(merge.lists...) {
			hasOutput[in.Origin] = true
		}
	}
	for merge := range r.each {
		if merge.Tokens[0].Counter < before.Counter && !slices.ContainsFunc(merge.Tokens, func(token runstore.Origin) bool { return hasOutput[token] }) {
			ends = append(ends, merge.Tokens[0])
		}
	}
	slices.SortFunc(ends, func(a, b runstore.Origin) int { return cmp.Compare(b.Counter, a.Counter) })
	return ends
}

// OtherOrders returns the other ways to interleave a merge's lists, for a rebuild to try against the digest.
func (r Removals) OtherOrders(token runstore.Origin, ages map[runstore.Origin]Age, first []Ancestor) (orders []*tampv1.InputOrder) {
	if !r[token].OrderGuessed() {
		return nil
	}
	indexes, tried := map[Ancestor]uint32{}, [][]Ancestor{first}
	for i, in := range first {
		indexes[in] = uint32(i)
	}
	for guess := 1; guess <= min(len(first)+1, maxGuesses); guess++ {
		inputs := r.InputsOf(token, ages, guess)
		if slices.ContainsFunc(tried, func(other []Ancestor) bool { return slices.Equal(other, inputs) }) {
			continue
		}
		order := &tampv1.InputOrder{}
		for _, in := range inputs {
			order.Indexes = append(order.Indexes, indexes[in])
		}
		orders, tried = append(orders, order), append(tried, inputs)
	}
	return orders
}

// InputsOf joins a merge's lists. No record says how they interleave, so it goes by the age of each input's first rows.
// Where the same backup was the first to have those, guess 0 goes by their tokens. Guess n lets the first list win n-1 such ties,
// and lose the rest. If the order is wrong in a newest-wins table, the rebuilt file has another digest, and is refused.
func (r Removals) InputsOf(token runstore.Origin, ages map[runstore.Origin]Age, guess int) (inputs []Ancestor) {
	lists, wins := slices.Clone(r[token].lists), guess-1
	for {
		if lists = slices.DeleteFunc(lists, func(list []Ancestor) bool { return len(list) == 0 }); len(lists) == 0 {
			return inputs
		}
		next := 0
		for i := 1; i < len(lists); i++ {
			a, b := r.ageOf(lists[i][0], ages), r.ageOf(lists[next][0], ages)
			switch isTie := guess > 0 && a.backup == b.backup; {
			case isTie && wins > 0:
				wins--
			case isTie || a.compare(b) < 0:
				next = i
			}
		}
		inputs, lists[next] = append(inputs, lists[next][0]), lists[next][1:]
	}
}

// ageOf returns the age of the oldest among a file and its known ancestors.
func (r Removals) ageOf(f Ancestor, ages map[runstore.Origin]Age) Age {
	if _, known := ages[f.Origin]; !known {
		ages[f.Origin] = Age{f.Backup, f.Origin.Counter}
		for _, in := range slices.Concat(cmp.Or(r[f.Origin], &PastMerge{}).lists...) {
			if older := r.ageOf(in, ages); older.compare(ages[f.Origin]) < 0 {
				ages[f.Origin] = older
			}
		}
	}
	return ages[f.Origin]
}
