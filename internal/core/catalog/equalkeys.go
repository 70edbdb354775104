package catalog

import (
	"cmp"
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// From level 5, a file of an append-only table may begin with the key that ends the one before it in its run. So a key with
// very many rows makes no huge file. In a table with no sort order, all rows have the same key.
//
// Invariant: a key's rows are in order of arrival, if a cell's runs are read oldest first, and each run's files in turn.
//
// Files that share a key are in one island, so a pack takes all of them or none. But a range of keys cannot name only some,
// so a part may name its first and its last file too. Its outputs then take the place of the first. It is of one of two kinds:
//
//   - A part in place, of one file.
//   - A stretch of files that have only that key, with no other file of the key between them. Say that the files of
//     one run are A, B and c, and those of the next are d and E. A part may merge c and d, and its output follows B.
//     No part may merge c and E, since the rows of E would then come before those of d.

// faultOf returns the fault that a door has found in a result, unless it is there only for members below level 5.
func (ap *applier) faultOf(req *wire.Result, t *Table) string {
	switch splits := req.Rare.GetSplitsKey(); {
	case splits && !ap.takesSplitKeys(t) && ap.isPacked(req):
		return "two files of a run share a key, and in a newest-wins table a run's files are key-disjoint"
	case ap.isPacked(req), splits && ap.takesSplitKeys(t):
		return ""
	}
	return req.Rare.GetFault()
}

// takesSplitKeys reports whether a table's runs may have files that share a key.
func (ap *applier) takesSplitKeys(t *Table) bool { return ap.Level() >= wire.Level5 && !t.NewestWins() }

func namesFiles(part *wire.Part) bool { return part.GetFirstFile() != nil }

// mayNameFiles takes a part of a round that does.
func (ap *applier) mayNameFiles(m *Merge, part *wire.Part) bool {
	isStretch := m.rewrite() == nil && string(part.GetMinKey()) == string(part.GetMaxKey())
	return ap.takesSplitKeys(m.Table) && len(part.GetSlices())+len(part.GetLifts()) == 0 && (part.GetPosition() != 0 || isStretch)
}

// A fileIndex is where a file is among a merge's drafts.
type fileIndex struct{ run, file int }

func (a fileIndex) compare(b fileIndex) int {
	return cmp.Or(cmp.Compare(a.run, b.run), cmp.Compare(a.file, b.file))
}

func findFile(named *wire.FileInRun, drafts []draft) (at fileIndex, found bool) {
	if at.run = slices.IndexFunc(drafts, func(d draft) bool { return d.Position == Position(named.GetPosition()) }); at.run < 0 {
		return at, false
	}
	d := &drafts[at.run]
	if d.byID == nil {
		d.byID = make(map[runstore.FileID]int, len(d.files))
		for i := range d.files {
			d.byID[d.files[i].ID()] = i
		}
	}
	at.file, found = d.byID[runstore.FileID{Origin: Origin{Incarnation: named.GetIncarnation(), Counter: named.GetCounter()}, Name: string(named.GetName())}]
	return at, found
}

// followsInKey reports whether a part begins with the key that ends another, and with a later file.
func followsInKey(before, part *wire.Part, drafts []draft) bool {
	if !namesFiles(before) || !namesFiles(part) || string(before.GetMaxKey()) != string(part.GetMinKey()) {
		return false
	}
	last, _ := findFile(before.GetLastFile(), drafts)
	first, found := findFile(part.GetFirstFile(), drafts)
	return found && last.compare(first) < 0
}

// namedFiles is filesOfPart for a part that names its files.
func namedFiles(part *wire.Part, drafts []draft) string {
	first, hasFirst := findFile(part.GetFirstFile(), drafts)
	last, hasLast := findFile(part.GetLastFile(), drafts)
	if !hasFirst || !hasLast || first.compare(last) > 0 {
		return ""
	}
	minKey, maxKey := string(part.GetMinKey()), string(part.GetMaxKey())
	for _, at := range []fileIndex{first, last} {
		if f := &drafts[at.run].files[at.file]; f.MinKey != minKey || f.MaxKey != maxKey {
			return ""
		}
	}
	if d := &drafts[first.run]; part.GetPosition() != 0 {
		if first != last || d.Position != Position(part.GetPosition()) {
			return ""
		}
		return string(runstore.AppendPartial(nil, d.Place, d.files[first.file:first.file+1]))
	}
	var packed []byte
	for i := first.run; i <= last.run; i++ {
		d := &drafts[i]
		from, end := d.overlapping(minKey, maxKey)
		if i == first.run {
			from = first.file
		}
		if i == last.run {
			end = last.file + 1
		}
		if from == end {
			continue
		}
		if d.files[from].MinKey != minKey || d.files[end-1].MaxKey != maxKey {
			return ""
		}
		packed = runstore.AppendPartial(packed, d.Place, d.files[from:end])
	}
	return string(packed)
}

// removalOf returns the edit that takes one of a part's input runs out of the run that it is from.
func (j *Job) removalOf(input *Run) runstore.Edit {
	if namesFiles(j.part) {
		return runstore.Edit{Only: input.AppendFiles(nil)}
	}
	taken := sumRuns(input.Record)
	return runstore.Edit{Removes: true, MinKey: taken.minKey, MaxKey: taken.maxKey}
}
