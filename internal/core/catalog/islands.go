package catalog

import (
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// Islands divides the files of some runs into islands, in key order.
func Islands(runs []Run) []table.Island { return table.IslandsOf(runs, nil) }

// PackOf returns the part that merges some neighbouring islands.
func PackOf(islands []table.Island) *wire.Part {
	return &wire.Part{MinKey: []byte(islands[0].MinKey), MaxKey: []byte(islands[len(islands)-1].MaxKey)}
}
