package level2

import (
	"sort"

	"github.com/quarrystone/tamp/internal/legacy/level2/rules"
)

// Moves stop where a run would pass these, so that one import can always take it.
const (
	maxRunFiles       = rules.MaxCommitFiles
	maxRunPackedBytes = rules.MaxCommandBytes * 5 / 8
)

// A draft is a run of a merge, unpacked so that its files can be searched or moved.
type draft struct {
	Place
	facts       Facts
	files       []File
	packedBytes int
}

func (c *Catalog) drafts(m *Merge) []draft {
	runs := m.Runs()
	drafts := make([]draft, len(runs))
	for i := range runs {
		facts := runs[i].Facts()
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
