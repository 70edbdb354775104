package catalog

import (
	"sort"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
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
	// byID has the index of each file. It is nil until a part names one.
	byID map[runstore.FileID]int
}

func (ss *shardState) drafts(m *Merge) []draft {
	runs := m.Runs()
	ss.hiddenWork += workToUnpack(runs)
	drafts := make([]draft, len(runs))
	for i := range runs {
		facts := runs[i].Facts()
		drafts[i] = draft{runs[i].Place, facts, runs[i].AppendFiles(make([]File, 0, facts.Files)), runs[i].PackedBytes(), nil}
	}
	return drafts
}

// overlapping returns the range of the files that have a key between two keys, both included.
func (d *draft) overlapping(minKey, maxKey string) (first, end int) {
	first = sort.Search(len(d.files), func(i int) bool { return d.files[i].MaxKey >= minKey })
	end = sort.Search(len(d.files), func(i int) bool { return d.files[i].MinKey > maxKey })
	return first, max(first, end)
}

// Joinable reports whether two runs are small enough in metadata to become one by a move.
func Joinable(older, newer *Run) bool {
	return fitOneRun(int(older.Facts().Files+newer.Facts().Files), older.PackedBytes()+newer.PackedBytes())
}

func fitOneRun(files, packedBytes int) bool {
	return files <= maxRunFiles && packedBytes <= maxRunPackedBytes
}

// absorb moves all files of the next run into this one, and reports whether it could. With splitsKeys,
// a file may follow one of this run that ends with its first key.
func (d *draft) absorb(next *draft, splitsKeys bool) bool {
	if !fitOneRun(len(d.files)+len(next.files), d.packedBytes+next.packedBytes) {
		return false
	}
	joined := make([]File, 0, len(d.files)+len(next.files))
	for a, b := d.files, next.files; len(a)+len(b) > 0; {
		switch {
		case len(b) == 0 || len(a) > 0 && (a[0].MaxKey < b[0].MinKey || splitsKeys && a[0].MaxKey == b[0].MinKey):
			joined, a = append(joined, a[0]), a[1:]
		case len(a) == 0 || b[0].MaxKey < a[0].MinKey:
			joined, b = append(joined, b[0]), b[1:]
		default:
			return false
		}
	}
	d.facts.TakeRows(next.facts)
	d.facts.MadeInParts = true
	d.files, d.packedBytes, next.files = joined, d.packedBytes+next.packedBytes, nil
	return true
}
