package tableops

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// With consent, the rows that survive take a lost file's place although they do not match. No digest checks such a result,
// so it must be right by the way it is made. Each merge behind the file is repeated on what survives of its inputs:
//
//   - An input that is sound, or that can be made again exactly, is read as it is.
//   - For the others, their own merge is repeated in the same way, and the rows of its other outputs are taken out of the result.
//
// Say that a and b were merged into x and y, and those with c into z. The store loses z, x and b. What survives of x is a, less
// the rows of y. The merge of that, y and c has each surviving row once, and the rows of b that y has.
//
// The result is refused wherever it could repeat a row, or bring back one that was deleted.

// A remnant is what survives of a lost file.
type remnant struct {
	*steps
	// It is nil if no row survives.
	file *tampv1.File
	// refusal says why it must not be committed even with consent, or is "".
	refusal string
	// allElsewhere is set if rows do survive, and its neighbours have them all or are to get them.
	allElsewhere bool
	// deletionNumbers are those of the deletions that any of the table's lost files has been through.
	deletionNumbers []uint64
	// opened has the merges whose surviving rows were gathered.
	opened map[*tampv1.PastMerge]bool
	// sources are the ancestors whose rows were read, and subtracted the files whose rows were taken out, by path.
	sources, subtracted map[string]*tampv1.File
	doubts              []doubt
	// mayBeFolded is set once a merge that may have downsampled has been repeated without all its inputs.
	mayBeFolded bool
}

func newRemnant(st *steps, deletionNumbers []uint64) *remnant {
	return &remnant{
		steps: st, deletionNumbers: deletionNumbers,
		opened: map[*tampv1.PastMerge]bool{}, sources: map[string]*tampv1.File{}, subtracted: map[string]*tampv1.File{},
	}
}

// settle follows a search that found no match. It says how the survivors' rows differ, and commits them if it may.
func (r *rebuild) settle(ctx context.Context, deletionNumbers []uint64) error {
	if r.unmatched == nil || r.isMended() {
		return nil
	}
	ingest, err := r.conn.beginCopy(ctx, r.Table)
	if err != nil {
		return err
	}
	defer ingest.Close()
	m := newRemnant((&search{rebuild: r}).newSteps(ingest), deletionNumbers)
	err = m.gather(ctx)
	if bad, ok := errors.AsType[*worker.BadInputError](err); ok {
		r.Obstacle, r.Refused = fmt.Sprintf("its ancestor or neighbour %q cannot be merged: %v", bad.Path, bad.Err), true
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
		if err := r.keepAncestors(ctx); err != nil {
			return err
		}
		_, err := r.cluster.RemoveFile(ctx, RemoveOptions{Table: r.Table, Path: r.Old.Path, Force: true})
		r.Removed = err == nil
		return err
	}
	return r.commit(ctx, ingest, m.file, nil)
}

// keepAncestors comes before a result that may lack rows is taken. The collector would otherwise find that result sound, and delete
// the files that may have those rows.
func (r *rebuild) keepAncestors(ctx context.Context) error {
	if err := r.pauseDeleting(ctx); err != nil {
		return fmt.Errorf("only an admin may accept a loss, and deleting must first be paused to keep the ancestors: %w", err)
	}
	return nil
}

// pauseDeleting needs an admin, unless deleting is paused already.
func (r *rebuild) pauseDeleting(ctx context.Context) error {
	ctx, cancel := r.conn.Bound(ctx)
	defer cancel()
	now, err := r.conn.GetTable(ctx, r.Table)
	if err == nil && !now.DeletingPaused {
		_, err = r.conn.AlterTable(ctx, &tampv1.AlterTableRequest{Table: r.Table, DeletingPaused: new(true)})
	}
	return err
}

func (m *remnant) refuse(format string, args ...any) {
	if m.refusal == "" {
		m.refusal = fmt.Sprintf(format, args...)
	}
}

func (m *remnant) gather(ctx context.Context) (err error) {
	if m.newestWins() && m.unmatched.OrderGuessed {
		m.refuse("the order of its ancestors is not known, so overwritten values may show again")
	}
	m.checkUnmarked()
	last := m.makerOf(m.Old.Path)
	if m.file, err = m.survivorsOf(ctx, last); err == nil {
		m.file, err = m.mergeFiles(ctx, m.file) // That cuts it to the lost file's range of keys.
	}
	if err == nil && m.file != nil && m.table.Spec.SplitsKeys() {
		m.file, err = m.withoutSiblings(ctx, m.file, last, nil)
		m.allElsewhere = m.file == nil
	}
	if err == nil && m.file != nil && m.refusal == "" {
		err = m.resolveDoubts(ctx)
	}
	if err == nil && m.refusal == "" {
		err = m.noteUnlinked(ctx)
	}
	m.checkRemovedSiblings()
	if m.checkUnrepeatedDeletions(); m.hasRowsTooMany() {
		m.refuse("it has more rows than the file had, so some may be repeated or outdated")
	}
	return err
}

// checkUnmarked refuses a mismatch that only damage can explain. An imported file may have no mark, if the store has a checksum of it.
// A bad copy of that file has a good checksum in its own store.
func (m *remnant) checkUnmarked() {
	outlook := m.outlook(*m.unmatched)
	outlook.NamesDeletions, outlook.HasTransform = false, false
	unmarked := slices.DeleteFunc(m.inRange(m.unmatched.Inputs), func(path string) bool { return m.marks[path] != 0 })
	if len(unmarked) > 0 && outlook.Doubt() == "" {
		m.refuse("no ancestor is missing, so one must be damaged, and Tamp has no checksum of %q: compare those with their originals", unmarked[:min(len(unmarked), 20)])
	}
}

// survivorsOf repeats a merge on what survives of its inputs, and returns the result as one file, or nil.
func (m *remnant) survivorsOf(ctx context.Context, merge *tampv1.PastMerge) (*tampv1.File, error) {
	m.opened[merge] = true
	if err := m.lookFor(ctx, merge.Inputs); err != nil {
		return nil, err
	}
	var inputs stepInputs
	for i, path := range merge.Inputs {
		file, err := m.exactly(ctx, path)
		if maker := m.makerOf(path); file != nil {
			m.sources[path] = file
		} else if err == nil && maker != nil && !m.opened[maker] {
			if file, err = m.survivorsOf(ctx, maker); err == nil && file != nil {
				file, err = m.withoutSiblings(ctx, file, maker, merge)
			}
		}
		if err != nil {
			return nil, err
		}
		inputs.add(i, file)
	}
	if len(inputs.paths) == 0 {
		return nil, nil
	}
	fold, job := merge.GetMaking().GetFold(), &tampv1.Job{}
	if fold != nil && (fold.Transform == "" || m.Transform != nil) {
		job.Rewrite = &tampv1.Rewrite{Fold: fold}
	}
	m.mayBeFolded = m.mayBeFolded || fold != nil || merge.Making == nil && m.table.Spec.Downsampling != nil
	file, err := m.repeatAsOne(ctx, inputs.paths, job)
	if err != nil || file == nil {
		return nil, err
	}
	return m.repeatDeletions(ctx, merge, inputs, file)
}

// exactly returns a file that is known to have just the rows of one that was looked for, or nil.
func (m *remnant) exactly(ctx context.Context, path string) (*tampv1.File, error) {
	file, err := m.fileFor(ctx, path)
	if file == nil || m.found[path] == nil && !slices.Contains(marksOf(file), m.marks[path]) {
		return nil, err
	}
	return file, err
}

// repeatAsOne is repeat for a job with no cut keys.
func (m *remnant) repeatAsOne(ctx context.Context, inputs []string, job *tampv1.Job) (*tampv1.File, error) {
	files, err := m.repeat(ctx, inputs, job)
	if len(files) > 1 {
		return nil, fmt.Errorf("a merge of its ancestors gave %d files, and not one", len(files))
	} else if len(files) == 0 {
		return nil, err
	}
	return files[0], err
}

// mergeFiles returns their rows in the lost file's range of keys. It passes over those that are nil.
// It keeps even the rows that a lost sibling had, since that sibling may have left them to this file.
func (m *remnant) mergeFiles(ctx context.Context, files ...*tampv1.File) (*tampv1.File, error) {
	return m.mergeInRange(ctx, m.ingest, m.nextStep(), recipe{inputs: m.asFound(files)}, false)
}

// asFound lets some files be a merge's inputs, and returns the paths of those that are not nil.
func (m *remnant) asFound(files []*tampv1.File) (paths []string) {
	for _, f := range files {
		if f != nil {
			m.found[f.Path], paths = f, append(paths, f.Path)
		}
	}
	return paths
}

// hasRowsTooMany reports whether a result has more rows than the lost file, with nothing to explain that. It happens if
// an ancestor descends from another through a merge that the catalog has forgotten, or if they are out of order.
func (m *remnant) hasRowsTooMany() bool {
	most := m.Old.Rows
	if len(m.neighbours()) > 0 {
		// Its lost siblings may have left their rows to it.
		var all uint64
		for _, rows := range m.makerOf(m.Old.Path).GetMaking().GetOutputRows() {
			all += rows
		}
		most = max(most, all)
	}
	explained := m.table.LastDeletion > 0 || m.table.Spec.Downsampling != nil || m.newestWins() && !m.unmatched.IsWhole()
	return !explained && liveRows(m.file) > most
}

func liveRows(file *tampv1.File) uint64 { return file.GetRows() - file.GetTombstones() }

func (r *rebuild) describeMismatch(file *tampv1.File) string {
	mismatch := fmt.Sprintf("its surviving ancestors give %s, which do not match its %s and their digest", words.Plural(file.GetRows(), "row"), words.Plural(r.Old.Rows, "row"))
	if doubt := r.outlook(*r.unmatched).Doubt(); doubt != "" {
		return doubt + ", and " + mismatch
	}
	if len(r.deletions) > 0 {
		return mismatch + ". A deletion that is named wrongly has that effect"
	}
	return mismatch
}
