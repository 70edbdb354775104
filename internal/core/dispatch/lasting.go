package dispatch

import (
	"sort"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// A cell's lasting cut keys are where some files of its largest run begin. Every pack ends an output at each of them, so
// a later merge finds its runs aligned, and need not cut them. They are a trial, for workers that take no slices.

// addLastingCuts gives the packs among some parts their cut keys, and reports whether there were any.
func addLastingCuts(t *catalog.Table, c *choice, parts []*wire.Part) bool {
	return addLastingCutsIn(t, c.inputs[0].Cell, parts)
}

func addLastingCutsIn(t *catalog.Table, cell catalog.Cell, parts []*wire.Part) (added bool) {
	keys := lastingKeys(t, cell)
	for _, part := range parts {
		first := sort.Search(len(keys), func(i int) bool { return string(keys[i]) > string(part.GetMinKey()) })
		end := sort.Search(len(keys), func(i int) bool { return string(keys[i]) > string(part.GetMaxKey()) })
		if part.GetPosition() == 0 && first < end {
			part.CutKeys, added = keys[first:end], true
		}
	}
	return added
}

// lastingKeys spaces the keys by about half a job's worth of the largest run, since newer runs add about as much again.
func lastingKeys(t *catalog.Table, cell catalog.Cell) (keys [][]byte) {
	var largest catalog.Run
	for run := range t.RunsIn(cell) {
		if run.Bytes > largest.Bytes {
			largest = *run
		}
	}
	spacing, bytes := t.Spec().GetPolicy().GetFullRunBytes()/2, uint64(0)
	if !t.NewestWins() {
		spacing = t.Spec().GetPolicy().GetFullRunBytes() / t.FanIn()
	}
	for f := range largest.EachFile() {
		if bytes >= spacing {
			keys, bytes = append(keys, []byte(f.MinKey)), 0
		}
		bytes += f.Bytes
	}
	return keys
}
