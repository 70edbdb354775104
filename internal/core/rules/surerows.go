package rules

import (
	"cmp"
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
)

// A CountedFile is what SureRows needs to know of a file.
type CountedFile struct {
	Cell runstore.Cell
	// Run is the same for the files of one run, and differs between runs.
	Run              int
	MinKey, MaxKey   string
	Rows, Tombstones uint64
}

// SureRows returns how many rows a reader is sure to find in some files, which it reorders.
//
// In a newest-wins table, files of one cell whose key ranges overlap may have the same keys. Suppose that a program writes
// 5 rows, starts again, and writes the same 5 and one more to a second file. The files have 11 rows, and a reader finds 6.
// So among files that overlap only the largest run counts, less the rows that the other runs' tombstones may hide.
func SureRows(files []CountedFile, newestWins bool) (rows uint64) {
	slices.SortFunc(files, func(a, b CountedFile) int {
		return cmp.Or(a.Cell.Compare(b.Cell), cmp.Compare(a.MinKey, b.MinKey))
	})
	for len(files) > 0 {
		n, last := 1, files[0].MaxKey
		for ; newestWins && n < len(files) && files[n].Cell == files[0].Cell && files[n].MinKey <= last; n++ {
			last = max(last, files[n].MaxKey)
		}
		// A run's tombstones are among its rows, and another run's may each hide one of them. So all are taken off.
		var largest, tombstones uint64
		ofRun := map[int]uint64{}
		for _, f := range files[:n] {
			ofRun[f.Run] += f.Rows
			largest, tombstones = max(largest, ofRun[f.Run]), tombstones+f.Tombstones
		}
		rows, files = rows+largest-min(largest, tombstones), files[n:]
	}
	return rows
}
