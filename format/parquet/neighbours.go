package parquet

import (
	"context"
	"errors"
	"io"
	"slices"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// Each put compares its files with this many before them, and so with those that these were compared with.
const neighbourRuns = 8

// Neighbours are the newest files of a cell. A table declares neither the Arrow zone nor the unit of an INT96 column, so
// only they show whether a new file's times can be merged.
type Neighbours struct {
	task   *worker.Task
	list   func() (*tampv1.Listing, error)
	inputs []*input
}

// NewNeighbours calls list, which gives the cell's runs, only for a file that has INT96 times.
func NewNeighbours(task *worker.Task, list func() (*tampv1.Listing, error)) *Neighbours {
	return &Neighbours{task: task, list: list}
}

// Add fails if a file's times cannot be merged with those of the others. Stored files that cannot be read, or that disagree
// already, refuse nothing.
func (n *Neighbours) Add(ctx context.Context, file io.ReaderAt, size int64) error {
	in, err := openInput(file, size, nil)
	if err != nil || !in.hasInt96() {
		return err
	}
	// The caller may close the file, so what a later one may need of its values is found now.
	for _, leaf := range in.leaves {
		if leaf.Type.V == footer.Int96 {
			if err := (&pass{ctx: ctx}).visit(in, leaf, leaf.inspectTimes); err != nil {
				return err
			}
		}
	}
	in.timesInspected = true
	if n.list != nil {
		n.openStored(ctx)
	}
	n.inputs = append(n.inputs[max(len(n.inputs)-neighbourRuns, 0):], in)
	before := n.inputs[:len(n.inputs)-1]
	if err := n.checkTimes(ctx, n.inputs); errors.Is(err, format.ErrUnsupported) && n.checkTimes(ctx, before) == nil {
		return err
	}
	return nil
}

func (n *Neighbours) openStored(ctx context.Context) {
	listing, _ := n.list()
	runs := listing.GetRuns()
	for _, run := range runs[max(len(runs)-neighbourRuns, 0):] {
		for _, file := range run.GetFiles()[:min(len(run.GetFiles()), 1)] {
			if in, err := openInput(n.task.ReaderAt(ctx, file), int64(file.GetBytes()), nil); err == nil && in.hasInt96() {
				n.inputs = append(n.inputs, in)
			}
		}
	}
	n.list = nil
}

func (n *Neighbours) checkTimes(ctx context.Context, inputs []*input) error {
	if len(inputs) < 2 {
		return nil
	}
	if err := inspectTimes(&pass{ctx: ctx}, inputs); err != nil {
		return err
	}
	schemas := make([]*schema, len(inputs))
	for i, in := range inputs {
		schemas[i] = in.schema
	}
	merged, err := union(schemas)
	// The newest comes first, since the error names one file's type.
	for i := len(schemas) - 1; i >= 0 && err == nil; i-- {
		err = checkTimesKept(schemas[i], merged)
	}
	return err
}

func (s *schema) hasInt96() bool {
	return slices.ContainsFunc(s.leaves, func(leaf *node) bool { return leaf.Type.V == footer.Int96 })
}
