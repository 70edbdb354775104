package parquet

import (
	"bytes"
	"errors"
	"slices"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/internal/merging"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// groupsToReadBack chooses among an output's row groups. An audited job reads all that it has encoded, and the first that it has
// copied, whose description it has written. Every job also reads a sample of its copies, since their writers may have been faulty.
func (j *job) groupsToReadBack(isCopied []bool) (chosen []bool) {
	first := slices.Index(isCopied, true)
	for i, copied := range isCopied {
		chosen = append(chosen, j.audited && (!copied || i == first) || copied && merging.SpotCheck())
	}
	return chosen
}

// readBack checks some or all of an output, and gives it the older kind of digest if that is needed.
func (j *job) readBack(output writtenFile) error {
	chosen := j.groupsToReadBack(output.isCopied)
	if !slices.Contains(chosen, true) && !j.keepRowDigests {
		return nil
	}
	written, err := openInput(output.data, output.data.Size(), nil)
	if err == nil && slices.Contains(chosen, true) {
		err = j.checkWritten(written, output.file, chosen)
	}
	if err == nil && j.keepRowDigests {
		output.file.Digest = new(uint64)
		*output.file.Digest, err = j.rowDigest(written, merging.Slice{})
	}
	if j.ctx.Err() != nil {
		return err
	}
	return merging.BlameWriter(err)
}

// checkWritten compares the chosen row groups of an output with their notes, and all the notes with its record.
// It reads all of an output that has no notes.
func (j *job) checkWritten(written *input, file *tampv1.File, chosen []bool) error {
	sealed, err := openSealed(written.data, written.size)
	if err == nil {
		written.notes, err = sealed.readNotes(written.groups)
	}
	if err != nil {
		return err
	}
	if written.notes == nil {
		if written, err = j.readAlone(j.ctx, written, written.schema, j.task.Progress, merging.Slice{}); err != nil {
			return err
		}
		return format.CheckFile(file, written.found)
	}
	if len(written.notes) != len(chosen) || !addUpTo(written.notes, file) {
		return errors.New("its notes do not add up to its record")
	}
	parts := written.divide()
	for i := 1; i < len(parts); i++ {
		if !j.rule().AllowsInRun(bytes.Compare(written.notes[i].First, written.notes[i-1].Last)) {
			return parts[i].doesNotFollow(parts[i-1])
		}
	}
	var run []*input
	for i, part := range parts {
		if chosen[i] {
			run = append(run, part)
		}
	}
	p, err := j.newReadingPass(j.ctx, written.schema, run, j.task.Progress)
	if err == nil {
		err = p.run()
	}
	if err == nil && slices.ContainsFunc(run, func(part *input) bool { return !part.notes[0].describes(part.found) }) {
		return errNotAsNoted
	}
	return err
}
