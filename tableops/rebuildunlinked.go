package tableops

import (
	"context"
	"slices"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A backup can keep a file's ancestors for much longer than Tamp records the merges between them.
//
// Say that a backup keeps a and b, that those were merged into x, x and c into y, and y and the kept d into z. Once x and c are deleted,
// no record leads from y to a and b, and their merge is a dead end. If z is then lost, a and b still have some of its rows.

// addUnlinked names the files of such merges. In an append-only table it also adds those of their rows that the table has nowhere,
// unless a deletion or a downsampling may be the reason for that.
func (m *remnant) addUnlinked(ctx context.Context) error {
	if m.Unlinked = nil; m.unmatched.IsWhole() {
		return nil
	}
	oldest := m.position
	for merge := range m.opened {
		oldest = min(oldest, merge.Position)
	}
	for _, merge := range m.traced.Merges {
		isLive := slices.ContainsFunc(m.cellFiles, func(f liveFile) bool { return m.makerOf(f.Path) == merge })
		isUnlinked := merge.DeadEnd && !isLive || len(merge.Outputs) < len(merge.GetMaking().GetOutputRows())
		// The rows of a lower position have stayed below the lost file, or were replaced.
		if !isUnlinked || m.opened[merge] || merge.Position < oldest {
			continue
		}
		// What is learnt of this merge says nothing of the lost file's own.
		other := newRemnant(m.steps, m.deletionNumbers)
		file, err := other.survivorsOf(ctx, merge)
		if err == nil {
			file, err = m.mergeFiles(ctx, file)
		}
		if err != nil {
			return err
		} else if file == nil {
			continue
		}
		for path, source := range other.sources {
			if m.sources[path] == nil && m.keys().Overlaps(source.MinKey, source.MaxKey) {
				m.nameUnlinked(path)
			}
		}
		suspects := m.liveSuspects(merge)
		isPlain := !m.newestWins() && m.table.LastDeletion == 0 && m.table.Spec.Downsampling == nil && !m.mayBeFolded && !other.mayBeFolded
		if isPlain && len(other.doubts) == 0 {
			if err := m.addAbsent(ctx, file, suspects); err != nil {
				return err
			}
		}
	}
	slices.Sort(m.Unlinked)
	m.Unlinked = slices.Compact(m.Unlinked)
	return nil
}

// nameUnlinked notes a file, or if that is gone the files from which it could be made again.
func (m *remnant) nameUnlinked(path string) {
	if m.found[path] != nil {
		m.Unlinked = append(m.Unlinked, m.found[path].Path)
		return
	}
	for _, input := range m.makerOf(path).GetInputs() {
		if !slices.Contains(m.Unlinked, input) {
			m.nameUnlinked(input)
		}
	}
}

// addAbsent adds the rows of a file that neither the remnant nor some live files may have.
func (m *remnant) addAbsent(ctx context.Context, file *tampv1.File, live []liveFile) error {
	rows := &sharedRows{surplus: map[uint64]int{}}
	_, err := m.spares.readRows(ctx, file, func(row *format.Row) {
		mayBeInLost := slices.ContainsFunc(live, func(f liveFile) bool { return f.isLost() && keysOf(f.File).Overlaps(row.Key, row.Key) })
		rows.hashes, rows.goes, rows.surplus[row.Hash()] = append(rows.hashes, row.Hash()), append(rows.goes, mayBeInLost), 0
	})
	if m.file != nil && err == nil {
		err = m.countRowsOf(ctx, m.file, rows.surplus)
	}
	for _, f := range live {
		if !f.isLost() && err == nil {
			err = m.countRowsOf(ctx, f.now(), rows.surplus)
		}
	}
	if err == nil {
		file, err = m.keepOnly(ctx, file, rows.choose())
	}
	if err == nil && file != nil {
		m.file, err = m.mergeFiles(ctx, m.file, file)
	}
	return err
}
