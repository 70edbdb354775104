package tableops

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/internal/core/ancestry"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An inexact rebuild of a file that shares a key with others must leave out their rows. No digest says where those begin,
// so it reads them, and takes one equal row out of its result for each.
//
// Say that a merge wrote the rows 1 to 4 of one key to x, and 5 to 8 to y, and that x and the input with 2 and 6 are lost.
// The survivors have 1, 3, 4, 5, 7 and 8. Without the rows of y, that leaves 1, 3 and 4.
//
// If y is lost too, x leaves all the rows of that key to it. Were x to take them, a later exact rebuild of y would repeat some.

// The rows that stay may lie in at most this many stretches, since each is an upload.
const maxPieces = 1000

// leaveOutNeighbours changes the remnant's file, or refuses it.
func (m *remnant) leaveOutNeighbours(ctx context.Context) (err error) {
	relatives := m.relatives()
	if len(relatives) == 0 {
		return nil
	}
	if m.mayBeFolded() {
		m.refusal = "it shares a key with another file, whose downsampled rows cannot be compared with its ancestors'"
		return nil
	}
	var sound []*tampv1.File
	var leftKeys [][]byte
	makerOf := ancestry.Makers(m.traced)
	for _, f := range relatives {
		switch {
		case f.job == nil:
			sound = append(sound, f.File)
		case f.job.New != nil:
			sound = append(sound, f.job.New)
		case f.job.Removed:
		case makerOf(f.Path) == makerOf(m.Old.Path):
			leftKeys = append(leftKeys, f.MinKey, f.MaxKey)
		default:
			m.refusal = fmt.Sprintf("it shares a key with %q, which is lost too and may have some of the result's rows: mend or remove that first", f.Path)
			return nil
		}
	}
	m.file, err = m.without(ctx, "own-", m.file, sound, leftKeys)
	m.allElsewhere = m.file == nil
	return err
}

func (r *rebuild) mayBeFolded() bool {
	return r.table.Spec.Downsampling != nil || slices.ContainsFunc(r.traced.Merges, func(p *tampv1.PastMerge) bool { return p.GetMaking().GetFold() != nil })
}

// addSetAside adds the rows of lost ancestors that survive only in an output of a merge whose other output is lost.
// The plan sets such a file aside, and reads that merge's inputs.
func (m *remnant) addSetAside(ctx context.Context) error {
	makerOf, descends := ancestry.Makers(m.traced), map[string]bool{}
	var hasLostRows func(path string) bool
	hasLostRows = func(path string) bool {
		if _, known := descends[path]; !known {
			descends[path] = slices.Contains(m.unmatched.Lost, path) || slices.ContainsFunc(makerOf(path).GetInputs(), hasLostRows)
		}
		return descends[path]
	}
	for i, path := range m.inRange(m.unmatched.SetAside) {
		if !hasLostRows(path) {
			continue
		}
		if m.newestWins() || m.table.LastDeletion > 0 || m.mayBeFolded() {
			m.refusal = fmt.Sprintf("%q may have rows that the result lacks", path)
			return nil
		}
		step := fmt.Sprint("aside", i, "-")
		extra, err := m.merge(ctx, m.ingest, step, recipe{inputs: []string{path}}, false)
		if err == nil && extra != nil && m.file != nil {
			extra, err = m.without(ctx, step, extra, []*tampv1.File{m.file}, nil)
		}
		if err == nil && extra != nil {
			m.file, err = m.mergeFiles(ctx, step+"all-", m.file, extra)
		}
		if err != nil || m.refusal != "" {
			return err
		}
	}
	return nil
}

// mergeFiles passes over those that are nil.
func (m *remnant) mergeFiles(ctx context.Context, step string, files ...*tampv1.File) (*tampv1.File, error) {
	var how recipe
	for _, f := range files {
		if f != nil {
			m.found[f.Path], how.inputs = f, append(how.inputs, f.Path)
		}
	}
	return m.merge(ctx, m.ingest, step, how, false)
}

// without returns a file less one equal row for each row of some others, and less all its rows with some keys. It is nil if no row is left.
func (m *remnant) without(ctx context.Context, step string, file *tampv1.File, others []*tampv1.File, keys [][]byte) (*tampv1.File, error) {
	rows := &sharedRows{surplus: map[uint64]int{}}
	_, err := m.spares.readRows(ctx, file, func(row *format.Row) {
		hash := row.Hash()
		rows.hashes, rows.surplus[hash] = append(rows.hashes, hash), 0
		rows.goes = append(rows.goes, slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, row.Key) }))
	})
	for i := 0; i < len(others) && err == nil; i++ {
		err = m.countRowsOf(ctx, fmt.Sprint(step, "other", i, "-"), others[i], rows.surplus)
	}
	if err != nil {
		return nil, err
	}
	return m.keepOnly(ctx, step, file, rows.choose())
}

// relatives returns the neighbours that may have rows of the lost file's ancestors. If each output of each merge behind the file
// is live or is an ancestor, those are just the live ones. Otherwise one has been merged onward, and it could be any neighbour.
func (m *remnant) relatives() []liveFile {
	makerOf, outputs := ancestry.Makers(m.traced), map[*tampv1.PastMerge]int{}
	for _, f := range m.cellFiles {
		outputs[makerOf(f.Path)]++
	}
	for _, merge := range m.traced.Merges {
		for _, input := range merge.Inputs {
			outputs[makerOf(input)]++
		}
	}
	if slices.ContainsFunc(m.traced.Merges, func(p *tampv1.PastMerge) bool { return p.Making == nil || outputs[p] < len(p.Making.OutputRows) }) {
		return m.neighbours
	}
	return slices.DeleteFunc(slices.Clone(m.neighbours), func(f liveFile) bool { return makerOf(f.Path) == nil })
}

// sharedRows has an item for each of a file's rows.
type sharedRows struct {
	hashes []uint64
	goes   []bool
	// surplus counts, by a row's hash, the rows of other files that equal it.
	surplus map[uint64]int
}

// countRowsOf merges a file by itself first, so that it has the table's present columns, as the remnant does.
func (m *remnant) countRowsOf(ctx context.Context, step string, file *tampv1.File, counts map[uint64]int) error {
	m.found[file.Path] = file
	files, err := m.mergeAs(ctx, m.ingest, step, []string{file.Path}, &tampv1.Job{})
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
func (m *remnant) keepOnly(ctx context.Context, step string, file *tampv1.File, goes []bool) (*tampv1.File, error) {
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
		m.refusal = fmt.Sprintf("the rows that another file has too divide its own into over %d stretches", maxPieces)
		return file, nil
	}
	pieces, err := format.CutRows(ctx, m.taskOf(m.ingest, step+"pieces-", m.jobOf(file)), m.format, file, counts)
	if err != nil {
		return nil, err
	}
	for i := range pieces {
		if (i%2 == 0) == goes[0] {
			pieces[i] = nil
		}
	}
	return m.mergeFiles(ctx, step+"kept-", pieces...)
}
