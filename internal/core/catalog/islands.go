package catalog

import (
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/wire"
)

// A FileOutline is what planning needs to know of a file.
type FileOutline struct {
	Position       Position // Of its run.
	Bytes          uint64
	MinKey, MaxKey string
	PackedBytes    int
	Tombstones     Tombstones
	Wanted         bool // By a rewrite.
}

// An Island is files that are connected by overlap, and that overlap no other file of their runs. It holds every
// row of its keys that those runs have, so it can be merged by itself.
type Island struct {
	// By min key.
	Files          []FileOutline
	MinKey, MaxKey string
	Bytes          uint64
	PackedBytes    int
}

// Islands divides the files of some runs into islands, in key order.
func Islands(runs []Run) []Island { return islandsOf(runs, nil) }

func islandsOf(runs []Run, wanted func(Position, *File) bool) (islands []Island) {
	files := make([]FileOutline, 0, len(runs))
	for i := range runs {
		var f File
		for _, r := runs[i].Open(); r.More(); {
			unread := len(r.Rest())
			r.Next(&f)
			files = append(files, FileOutline{
				runs[i].Position, f.Bytes, f.MinKey, f.MaxKey, unread - len(r.Rest()), f.TombstoneKind(), wanted != nil && wanted(runs[i].Position, &f),
			})
		}
	}
	slices.SortStableFunc(files, func(a, b FileOutline) int { return strings.Compare(a.MinKey, b.MinKey) })
	first := 0
	for i, f := range files {
		if i == 0 || f.MinKey > islands[len(islands)-1].MaxKey {
			first, islands = i, append(islands, Island{MinKey: f.MinKey})
		}
		island := &islands[len(islands)-1]
		island.Files, island.MaxKey = files[first:i+1], max(island.MaxKey, f.MaxKey)
		island.Bytes += f.Bytes
		island.PackedBytes += f.PackedBytes
	}
	return islands
}

// PackOf returns the part that merges some neighbouring islands.
func PackOf(islands []Island) *wire.Part {
	return &wire.Part{MinKey: []byte(islands[0].MinKey), MaxKey: []byte(islands[len(islands)-1].MaxKey)}
}

// InPlace returns the part that rewrites the file in its own run, with a new output at each cut key.
func (f FileOutline) InPlace(cutKeys [][]byte) *wire.Part {
	return &wire.Part{Position: uint64(f.Position), MinKey: []byte(f.MinKey), MaxKey: []byte(f.MaxKey), CutKeys: cutKeys}
}
