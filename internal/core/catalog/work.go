package catalog

import (
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// A result smaller than this has too few runs to be worth counting.
const bulkResultBytes = 1 << 10

// Work estimates what it takes to apply a command, as a number of ordinary commands. Each run of an ingest costs
// about as much as one, however few bytes it has.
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
	return max(runs, 1)
}
