package format

import (
	"errors"
	"iter"

	"github.com/quarrystone/tamp/format/internal/merging"
	"github.com/quarrystone/tamp/worker"
)

// A Transform downsamples the rows of one job, which come merged and in key order. rule is the table's transform.
// It passes to emit, in key order, no more rows than it was given, and no key outside their range. A row's bytes
// last until the next is asked for.
//
// A job may have only some of a cell's rows, and they may be a transform's own output beside late rows. So folding twice
// must give what folding once would: keep sums and counts, not averages.
type Transform func(rule string, rows iter.Seq[*Row], emit func(*Row) error) error

// Transformer is [Merger] for a worker that also downsamples tables of a format whose rows are keys and values.
func Transformer(f Format, transform Transform) worker.Merger {
	return &merger{format: f, turn: make(chan struct{}, 1), transform: transform}
}

var errUnread = errors.New("the transform did not read all of its rows exactly once")

// runThrough is run, with a transform between the merge and the output.
func (m *merge) runThrough(transform Transform, out *RunWriter) error {
	if transform == nil {
		return errors.New("the job downsamples, and this merger has no transform")
	}
	var lost merging.Sum
	begun, readErr := false, errUnread
	rows := func(yield func(*Row) bool) {
		if readErr = errUnread; begun {
			return
		}
		begun = true
		readErr = m.run(m.task.Job.GetInputs(), eachRow(func(row *Row, hash uint64) error {
			if lost.Rows, lost.Digest = lost.Rows+1, lost.Digest+hash; !yield(row) {
				return errUnread
			}
			return nil
		}))
	}
	err := transform(m.task.Job.GetRewrite().GetFold().GetTransform(), rows, func(row *Row) error {
		hash := row.Hash()
		lost.Rows, lost.Digest = lost.Rows-1, lost.Digest-hash
		return out.addHashed(row, hash)
	})
	switch {
	case readErr != nil && (err == nil || !errors.Is(readErr, errUnread)):
		return readErr
	case err == nil && int64(lost.Rows) < 0:
		return errors.New("the transform made more rows than it was given")
	}
	m.ledger.Drop(merging.Folded, lost)
	return err
}
