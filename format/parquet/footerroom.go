package parquet

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/worker"
)

// A job's footers say how much memory it needs, and those of wide files take much themselves. It may not wait for memory
// while it holds some. So once they pass a little, it lets go of everything, waits for what it expects to need in all, and starts again.

// Footers may take this much, and this share of the budget, before anything is reserved.
const maxUnreservedBytes, unreservedShare = 4 << 20, 64

// An outgrownError has a job start again with so many bytes. It comes before any output.
type outgrownError int64

func (e outgrownError) Error() string {
	return fmt.Sprintf("the job must first reserve %d bytes", int64(e))
}

func (c *codec) mergeFiles(ctx context.Context, task *worker.Task, runs [][]format.Input, as stage) (worker.Result, error) {
	result, err := c.mergeHolding(ctx, task, runs, as, 0)
	for {
		bytes, outgrown := errors.AsType[outgrownError](err)
		if !outgrown {
			return result, err
		}
		result, err = c.mergeHolding(ctx, task, runs, as, int64(bytes))
	}
}

// countFooter follows the opening of one of so many inputs.
func (j *job) countFooter(in *input, hasOwnSchema bool, opened, inputs int) error {
	lists := len(in.groups)
	if hasOwnSchema {
		lists++
	}
	j.footerBytes += 2 * chunkMetadataBytes * int64(lists*len(in.leaves))
	limit := j.task.MemoryLimit()
	if j.footerBytes <= max(j.held, min(maxUnreservedBytes, limit/unreservedShare)) {
		return nil
	}
	expected := j.footerBytes/int64(opened)*int64(inputs) + passBytes
	if j.footerBytes <= limit {
		expected = min(expected, limit) // The other files may be narrower.
	}
	return outgrownError(expected)
}

// reserveBeside is reserve for some bytes beside the footers.
func (j *job) reserveBeside(bytes int64) (release func(), _ error) {
	if j.held == 0 {
		return j.reserve(bytes)
	}
	return j.reserve(bytes + j.footerBytes)
}
