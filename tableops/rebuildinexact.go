package tableops

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/ancestry"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// With consent, the rows that survive take a lost file's place although they do not match. No digest checks such a result,
// so it is refused wherever it could repeat a row, or bring back one that was deleted.

// A remnant is what survives of a lost file.
type remnant struct {
	*rebuild
	ingest *client.Ingest
	// It is nil if no row survives.
	file *tampv1.File
	// refusal says why it must not be committed even with consent, or is "".
	refusal string
	// allElsewhere is set if rows do survive, and its neighbours have them all or are to get them.
	allElsewhere bool
}

// settle follows a search that found no match. It says how the survivors' rows differ, and commits them if it may.
// The numbers are those of the deletions that any of the table's lost files has been through.
func (r *rebuild) settle(ctx context.Context, deletionNumbers []uint64) error {
	if r.unmatched == nil {
		return nil
	}
	ingest, err := r.conn.beginCopy(ctx, r.Table)
	if err != nil {
		return err
	}
	defer ingest.Close()
	m := &remnant{rebuild: r, ingest: ingest}
	err = m.gather(ctx, deletionNumbers)
	if bad, ok := errors.AsType[*worker.BadInputError](err); ok {
		r.Obstacle = fmt.Sprintf("its ancestor or neighbour %q cannot be merged: %v", bad.Path, bad.Err)
		return nil
	} else if err != nil {
		return err
	}
	if r.Obstacle, r.Refused = r.describeMismatch(m.file), m.file == nil && !m.allElsewhere || m.refusal != ""; m.refusal != "" {
		r.Obstacle += ". The result is not taken even with consent, because " + m.refusal
	} else if r.Refused {
		r.Obstacle += `. So consent has nothing to put in its place. If its rows cannot be had again, "tamp table remove-file --force" gives them up`
	}
	switch {
	case !r.AcceptDataLoss || r.Refused:
		return nil
	case m.file == nil:
		// The ancestors stay for as long as any sibling is missing.
		_, err := r.cluster.RemoveFile(ctx, RemoveOptions{Table: r.Table, Path: r.Old.Path, Force: true})
		r.Removed = err == nil
		return err
	}
	return r.commit(ctx, ingest, m.file, nil)
}

func (m *remnant) gather(ctx context.Context, deletionNumbers []uint64) (err error) {
	if m.newestWins() && m.unmatched.OrderGuessed {
		m.refusal = "the order of its ancestors is not known, so overwritten values may show again"
	}
	goesOn := func() bool { return err == nil && m.refusal == "" }
	if m.file, err = m.merge(ctx, m.ingest, "", recipe{inputs: m.inRange(m.unmatched.Inputs)}, false); goesOn() {
		err = m.addSetAside(ctx)
	}
	if goesOn() && m.file != nil {
		err = m.repeatDeletions(ctx, deletionNumbers)
	}
	if goesOn() && m.file != nil {
		err = m.leaveOutNeighbours(ctx)
	}
	if goesOn() && m.hasRowsTooMany() {
		m.refusal = "it has more rows than the file had, so some may be repeated or outdated"
	}
	return err
}

// hasRowsTooMany reports whether a result has more rows than the lost file, with nothing to explain that. It happens if
// an ancestor descends from another through a merge that the catalog has forgotten, or if they are out of order.
func (m *remnant) hasRowsTooMany() bool {
	most := m.Old.Rows
	if len(m.neighbours) > 0 {
		// Its lost siblings may have left their rows to it.
		var all uint64
		for _, rows := range ancestry.Makers(m.traced)(m.Old.Path).GetMaking().GetOutputRows() {
			all += rows
		}
		most = max(most, all)
	}
	explained := m.table.LastDeletion > 0 || m.table.Spec.Downsampling != nil || m.newestWins() && len(m.Lost) > 0
	return !explained && liveRows(m.file) > most
}

func liveRows(file *tampv1.File) uint64 { return file.GetRows() - file.GetTombstones() }

func (r *rebuild) describeMismatch(file *tampv1.File) string {
	mismatch := fmt.Sprintf("its surviving ancestors give %s, which do not match its %s and their digest", words.Plural(file.GetRows(), "row"), words.Plural(r.Old.Rows, "row"))
	if lost := r.lostAncestors(); lost != "" {
		return lost + ", and " + mismatch
	}
	return mismatch + ". A deletion that is not named to the rebuild, a downsampling by your own transform or a change of columns has that effect"
}
