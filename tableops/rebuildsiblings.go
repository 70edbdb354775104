package tableops

import (
	"bytes"
	"context"
	"slices"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The repeat of a merge has the surviving rows of all its outputs. An inexact rebuild wants only those of the lost ones, so it takes out
// those of the others, the siblings. A sibling has all the merge's rows between its first and last keys. At those two keys it may
// have only some, so there the rebuild reads it, and takes one equal row out for each. Equal rows of any other file are other rows.
//
// Say that a merge wrote the rows 1 to 4 of one key to x, and 5 to 8 to y, and that x and the input with 2 and 6 are lost.
// The survivors have 1, 3, 4, 5, 7 and 8. Without the rows of y, that leaves 1, 3 and 4.
//
// If y is live and lost too, x leaves all the rows of that key to it. Were x to take them, a later exact rebuild of y would repeat some.

// The rows that stay may lie in at most this many stretches, since each is an upload.
const maxPieces = 1000

// siblings are the outputs of a merge whose rows are to be taken out of its repeat.
type siblings struct {
	sound []*tampv1.File
	// lost are live, so their keys are known, and they get rebuilds of their own.
	lost []*tampv1.File
	// allKnown is set if each of the merge's other outputs is a lost one whose rows are wanted.
	allKnown bool
}

// withoutSiblings takes the repeat of a merge, and returns the rows of its lost outputs that a later merge took. If that is nil,
// it returns those of the lost file itself.
func (m *remnant) withoutSiblings(ctx context.Context, file *tampv1.File, merge, later *tampv1.PastMerge) (*tampv1.File, error) {
	others, err := m.siblingsOf(ctx, merge, later)
	if err != nil {
		return nil, err
	}
	keys := keysOf(file)
	// The rows of a step have the key of its last sample, which may be another one now.
	isApart := func(f *tampv1.File) bool {
		return !keys.Overlaps(f.MinKey, f.MaxKey) && (later == nil || !m.mayBeFolded)
	}
	others.sound, others.lost = slices.DeleteFunc(others.sound, isApart), slices.DeleteFunc(others.lost, isApart)
	if len(others.sound)+len(others.lost) > 0 {
		if m.mayBeFolded {
			m.refuse("another file has some of its ancestors' rows, and downsampled rows cannot be compared with those")
			return file, nil
		}
		if file, err = m.without(ctx, file, others); file == nil {
			return nil, err
		}
	}
	if !others.allKnown {
		m.doubts = append(m.doubts, doubt{merge: merge, file: file, onlyAtEnds: later == nil})
	}
	return file, nil
}

func (m *remnant) siblingsOf(ctx context.Context, merge, later *tampv1.PastMerge) (found siblings, _ error) {
	// A record from before level 5 does not count the outputs. They then shared no key, so the lost file's own range is enough.
	found.allKnown = len(merge.Outputs) >= len(merge.GetMaking().GetOutputRows()) && (merge.Making != nil || later == nil)
	live := map[string]liveFile{}
	for _, f := range m.cellFiles {
		if live[f.Path] = f; f.now() != nil {
			live[f.now().Path] = f
		}
	}
	var gone [][]string
	for _, output := range merge.Outputs {
		switch f, isLive := live[output.Paths[len(output.Paths)-1]]; {
		case !isLive:
			gone = append(gone, output.Paths)
		case f.job == m.rebuild || f.now() == nil:
		case f.isLost():
			found.lost = append(found.lost, f.File)
		default:
			found.sound, m.subtracted[f.Path] = append(found.sound, f.now()), f.now()
		}
	}
	if err := m.lookFor(ctx, slices.Concat(gone...)); err != nil {
		return found, err
	}
	for _, copies := range gone {
		path := copies[len(copies)-1]
		switch file, err := m.exactly(ctx, path); {
		case err != nil:
			return found, err
		case file != nil:
			found.sound, m.subtracted[path] = append(found.sound, file), file
		case !slices.ContainsFunc(copies, func(path string) bool { return slices.Contains(later.GetInputs(), path) }):
			found.allKnown = false
		}
	}
	return found, nil
}

// without returns a file less the rows of some siblings, or nil if no row is left.
func (m *remnant) without(ctx context.Context, file *tampv1.File, others siblings) (*tampv1.File, error) {
	rows, shares := &sharedRows{surplus: map[uint64]int{}}, map[*tampv1.File]bool{}
	all := slices.Concat(others.sound, others.lost)
	slices.SortFunc(all, func(a, b *tampv1.File) int { return bytes.Compare(a.MinKey, b.MinKey) })
	var key []byte
	var keyGoes, keyIsShared bool
	_, err := m.spares.readRows(ctx, file, func(row *format.Row) {
		if len(rows.goes) == 0 || !bytes.Equal(key, row.Key) {
			key, keyGoes, keyIsShared = append(key[:0], row.Key...), false, false
			for len(all) > 0 && bytes.Compare(all[0].MaxKey, key) < 0 {
				all = all[1:]
			}
			for i := 0; i < len(all) && bytes.Compare(all[i].MinKey, key) <= 0; i++ {
				switch f := all[i]; {
				case bytes.Compare(f.MaxKey, key) < 0:
				case m.newestWins() || slices.Contains(others.lost, f) || !bytes.Equal(f.MinKey, key) && !bytes.Equal(f.MaxKey, key):
					keyGoes = true
				default:
					shares[f], keyIsShared = true, true
				}
			}
		}
		if rows.hashes, rows.goes = append(rows.hashes, row.Hash()), append(rows.goes, keyGoes); keyIsShared {
			rows.surplus[row.Hash()] = 0
		}
	})
	for _, f := range others.sound {
		if shares[f] && err == nil {
			err = m.countRowsOf(ctx, f, rows.surplus)
		}
	}
	if err != nil {
		return nil, err
	}
	return m.keepOnly(ctx, file, rows.choose())
}

// sharedRows has an item for each of a file's rows.
type sharedRows struct {
	hashes []uint64
	goes   []bool
	// surplus counts, by a row's hash, the rows of other files that equal it.
	surplus map[uint64]int
}

// countRowsOf merges a file by itself first, so that it has the table's present columns, as the remnant does.
func (m *remnant) countRowsOf(ctx context.Context, file *tampv1.File, counts map[uint64]int) error {
	files, err := m.mergeAs(ctx, m.ingest, m.nextStep(), m.asFound([]*tampv1.File{file}), &tampv1.Job{})
	for i := 0; i < len(files) && err == nil; i++ {
		_, err = m.spares.readRows(ctx, files[i], func(row *format.Row) {
			if count, wanted := counts[row.Hash()]; wanted {
				counts[row.Hash()] = count + 1
			}
		})
	}
	return err
}

// choose says of each row whether it goes. Among equal rows it prefers those at the ends, so that the others stay together.
func (s *sharedRows) choose() []bool {
	take := func(i int) bool {
		if !s.goes[i] && s.surplus[s.hashes[i]] > 0 {
			s.goes[i] = true
			s.surplus[s.hashes[i]]--
		}
		return s.goes[i]
	}
	end := len(s.goes)
	for end > 0 && take(end-1) {
		end--
	}
	for i := range end {
		take(i)
	}
	return s.goes
}

// keepOnly cuts a file wherever a row that goes meets one that stays, and merges the pieces that stay.
func (m *remnant) keepOnly(ctx context.Context, file *tampv1.File, goes []bool) (*tampv1.File, error) {
	var counts []uint64
	start := 0
	for i := range goes {
		if goes[i] != goes[start] {
			counts, start = append(counts, uint64(i-start)), i
		}
	}
	switch {
	case len(counts) == 0 && goes[0]:
		return nil, nil
	case len(counts) == 0:
		return file, nil
	case len(counts) > 2*maxPieces:
		m.refuse("the rows that another file has too divide its own into over %d stretches", maxPieces)
		return file, nil
	}
	pieces, err := format.CutRows(ctx, m.taskOf(m.ingest, m.nextStep(), m.jobOf(file)), m.format, file, counts)
	if err != nil {
		return nil, err
	}
	for i := range pieces {
		if (i%2 == 0) == goes[0] {
			pieces[i] = nil
		}
	}
	return m.repeatAsOne(ctx, m.asFound(pieces), &tampv1.Job{})
}
