package catalog

import (
	"slices"
	"sort"

	"github.com/quarrystone/tamp/internal/core/rules"
)

// Moves stop where a run would pass these, so that one import can always take it.
const (
	maxRunFiles       = rules.MaxCommitFiles
	maxRunPackedBytes = rules.MaxCommandBytes * 5 / 8
)

// A draft is a run of a merge, unpacked so that its files can change.
type draft struct {
	Place
	facts       Facts
	files       []File
	packedBytes int
}

func (c *Catalog) drafts(m *Merge) []draft { return c.draftsIn(m.Table, m.Span()) }

func (c *Catalog) draftsIn(t *Table, s Span) []draft {
	runs := t.Around(s, 0, nil)
	drafts := make([]draft, len(runs))
	for i := range runs {
		facts := runs[i].Facts()
		c.hiddenWork += int(facts.Files) / filesPerWork
		drafts[i] = draft{runs[i].Place, facts, runs[i].AppendFiles(make([]File, 0, facts.Files)), runs[i].PackedBytes()}
	}
	return drafts
}

// overlapping returns the range of the files that have a key between two keys, both included.
func (d *draft) overlapping(minKey, maxKey string) (first, end int) {
	first = sort.Search(len(d.files), func(i int) bool { return d.files[i].MaxKey >= minKey })
	end = sort.Search(len(d.files), func(i int) bool { return d.files[i].MinKey > maxKey })
	return first, max(first, end)
}

func (d *draft) remove(minKey, maxKey string) {
	first, end := d.overlapping(minKey, maxKey)
	d.files = slices.Delete(d.files, first, end)
}

// insert adds files that all belong between the same two of the draft's.
func (d *draft) insert(files []File) {
	if len(files) > 0 {
		at, _ := d.overlapping(files[0].MinKey, files[0].MinKey)
		d.files = slices.Insert(d.files, at, files...)
	}
}

// Joinable reports whether two runs are small enough in metadata to become one by a move.
func Joinable(older, newer *Run) bool {
	return fitOneRun(int(older.Facts().Files+newer.Facts().Files), older.PackedBytes()+newer.PackedBytes())
}

func fitOneRun(files, packedBytes int) bool {
	return files <= maxRunFiles && packedBytes <= maxRunPackedBytes
}

// absorb moves all files of the next run into this one, and reports whether it could.
func (d *draft) absorb(next *draft) bool {
	if !fitOneRun(len(d.files)+len(next.files), d.packedBytes+next.packedBytes) {
		return false
	}
	joined := make([]File, 0, len(d.files)+len(next.files))
	for a, b := d.files, next.files; len(a)+len(b) > 0; {
		if len(a) == 0 || (len(b) > 0 && b[0].MinKey < a[0].MinKey) {
			a, b = b, a
		}
		if len(joined) > 0 && joined[len(joined)-1].MaxKey >= a[0].MinKey {
			return false
		}
		joined, a = append(joined, a[0]), a[1:]
	}
	d.facts.TakeRows(next.facts)
	d.facts.MadeInParts = true
	d.files, d.packedBytes, next.files = joined, d.packedBytes+next.packedBytes, nil
	return true
}

// saveDrafts replaces the runs in a span of a merge. One that has no files left gives its numbers to the run before it,
// so that the cell goes on counting from where it was.
func (c *Catalog) saveDrafts(m *Merge, s Span, drafts []draft) {
	var (
		kept    []*draft
		written Version
	)
	for i := range drafts {
		written = max(written, drafts[i].facts.Written)
		if d := &drafts[i]; len(d.files) > 0 {
			kept = append(kept, d)
		} else if len(kept) > 0 {
			kept[len(kept)-1].facts.TakePlace(d.facts)
		}
	}
	var packed []byte
	for _, d := range kept {
		packed = m.Table.appendLive(packed, d.Place, d.facts, d.files)
	}
	c.noteIfMergedAway(m.Table, s.Cell, written, c.replaceRuns(m.Table, s, packed))
}
