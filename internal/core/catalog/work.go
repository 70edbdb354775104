package catalog

import (
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// A result smaller than this has too few runs to be worth counting.
	bulkResultBytes = 1 << 10
	// The runs of a large ingest often open a cell each, which costs as much as this many ordinary commands.
	bulkRunWork = 3
)

// Work estimates what it takes to apply a command, as a number of ordinary commands. A listing waits for
// the entries before it, so those must be short however few bytes their runs have.
func Work(cmd *wire.Command) int {
	packed := cmd.GetResult()
	if len(packed) < bulkResultBytes {
		return 1
	}
	var result wire.Result
	result.Unpack(packed)
	runs := 0
	for range runstore.Each(result.Runs) {
		runs++
	}
	return max(bulkRunWork*runs, 1)
}
