package dispatch

import (
	coretable "github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// A small file with keys far apart, such as two deletes, bridges all the large files between them, and makes them one island.
// Cutting it where those begin costs next to nothing. The large files in which it has no row then need no rewriting.

// Bridges are cut if they have at most this part of the bytes of the run that they join.
const bridgesShare = 32

// cutsOfBridges returns the parts that cut an island's bridges, at every so many files of its largest run, or nil if it has none.
func (p *partPlanner) cutsOfBridges(island *coretable.Island, spacing int) (parts []*wire.Part) {
	const leastFiles = 3
	if len(island.Files) <= leastFiles {
		return nil
	}
	large := runsOf(island)[0]
	if large.files < leastFiles || island.Bytes-large.bytes > large.bytes/bridgesShare || tooManyFiles(p.policy.GetTargetFileBytes(), uint64(large.files), large.bytes) {
		return nil
	}
	keys, pieces := startsOfFiles(island, large.position, spacing), uint64(0)
	for _, f := range island.Files {
		if first, end := keysWithin(&f, keys); first < end {
			parts, pieces = append(parts, f.InPlace(keys[first:end])), pieces+min(f.Rows, uint64(end+1-first))
		}
	}
	if pieces > 2*uint64(large.files) {
		return nil // They would be a great many small files, and would spare few large ones.
	}
	return parts
}
