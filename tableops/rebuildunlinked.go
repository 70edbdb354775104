package tableops

import (
	"context"
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A backup can keep a file's ancestors for much longer than Tamp records the merges between them. From level 6 that is rare, since
// the catalog keeps bridges over those merges. It still happens if a table has no room for more, or if their backup was deleted early.
//
// Say that a backup keeps a and b, that those were merged into x, x and c into y, and y and the kept d into z. Once x and c are deleted,
// no record leads from y to a and b, and their merge is a dead end. If z is then lost, a and b still have some of its rows.
//
// But their merge is a dead end just the same if x was removed or replaced, and their rows must then not come back. So a rebuild
// takes no row of such files, and only names them.

func (m *remnant) noteUnlinked(ctx context.Context) error {
	if m.Unlinked = nil; m.unmatched.IsWhole() {
		return nil
	}
	oldest, seen := m.position, map[*tampv1.PastMerge]bool{}
	for merge := range m.opened {
		oldest, seen[merge] = min(oldest, merge.Position), true
	}
	for _, merge := range m.traced.Merges {
		isLive := slices.ContainsFunc(m.cellFiles, func(f liveFile) bool { return m.makerOf(f.Path) == merge })
		isUnlinked := merge.DeadEnd && !isLive || len(merge.Outputs) < len(merge.GetMaking().GetOutputRows())
		// The rows of a lower position have stayed below the lost file.
		if isUnlinked && merge.Position >= oldest {
			if err := m.noteInputsOf(ctx, merge, seen); err != nil {
				return err
			}
		}
	}
	slices.Sort(m.Unlinked)
	return nil
}

// noteInputsOf notes those that have keys in the lost file's range, and in the place of one that is gone, its own inputs.
func (m *remnant) noteInputsOf(ctx context.Context, merge *tampv1.PastMerge, seen map[*tampv1.PastMerge]bool) error {
	if merge == nil || seen[merge] {
		return nil
	}
	seen[merge] = true
	err := m.lookFor(ctx, merge.Inputs)
	for _, path := range merge.Inputs {
		if m.found[path] == nil && err == nil {
			err = m.noteInputsOf(ctx, m.makerOf(path), seen)
		}
	}
	m.Unlinked = append(m.Unlinked, m.inRange(merge.Inputs)...)
	return err
}
