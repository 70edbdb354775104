package tableops

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/internal/builtin"
	"github.com/quarrystone/tamp/internal/core/ancestry"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// From level 5, the record of a merge has a mark of each input's rows. So the spare that has a lost input's rows is found by
// reading each spare once, however many there are, and in whatever order their producers replayed them.
//
// The mark also shows whether an ancestor is damaged. One that is counts as lost, so a spare may stand in for it too.

// marksIn returns the mark, or 0, of each file that a trace names.
func marksIn(trace *tampv1.FileTrace) map[string]uint32 {
	marks := map[string]uint32{}
	for _, merge := range trace.Merges {
		for i, path := range merge.Inputs {
			marks[path] = merge.MarkOfInput(i)
		}
		for _, output := range merge.Outputs {
			for i, path := range output.Paths {
				marks[path] = output.Marks[i]
			}
		}
	}
	return marks
}

// readWhole describes an ancestor, or returns nil if it cannot be read. It reads each once, however many lost files descend from it.
func (s *spares) readWhole(ctx context.Context, path string, size uint64) (*tampv1.File, error) {
	known, has := s.ancestors.Load(path)
	if !has {
		file, err := s.readRows(ctx, &tampv1.File{Path: path, Bytes: size}, func(*format.Row) {})
		if err != nil && !errors.As(err, new(*worker.BadInputError)) {
			return nil, err
		}
		known, _ = s.ancestors.LoadOrStore(path, file)
	}
	return asInput(known.(*tampv1.File)), nil
}

// isDamaged reports whether an ancestor that was read whole has other rows than a mark stands for, or none that can be read.
func (s *spares) isDamaged(path string, mark uint32) bool {
	known, has := s.ancestors.Load(path)
	if !has {
		return false
	}
	file := known.(*tampv1.File)
	return file == nil || mark != 0 && !slices.Contains(marksOf(file), mark)
}

// asInput leaves out a file's digests, which a merge could not compare after a change of the table's columns. The file may be nil.
func asInput(f *tampv1.File) *tampv1.File {
	if f == nil {
		return nil
	}
	return &tampv1.File{Path: f.Path, Bytes: f.Bytes, Rows: f.Rows, MinKey: f.MinKey, MaxKey: f.MaxKey, Checksum: f.Checksum}
}

// findByMarks has spares stand in for a plan's lost ancestors.
func (r *rebuild) findByMarks(ctx context.Context, plan ancestry.Plan) error {
	marks := map[string]uint32{}
	for _, path := range plan.Lost {
		if r.marks[path] != 0 {
			marks[path] = r.marks[path]
		}
	}
	if len(marks) == 0 {
		return nil
	}
	near, err := r.spares.find(ctx)
	if err != nil {
		return err
	}
	// A lagging copy lacks the latest ingests, so the latest spares come first.
	slices.Reverse(near)
	for batch := range slices.Chunk(near, parallelInspections) {
		if err := r.spares.readMarks(ctx, batch); err != nil {
			return err
		}
		for path, mark := range marks {
			if spare := r.spares.byMark[mark]; spare != nil {
				r.found[path], r.standIns[path] = spare, spare.Path
				delete(marks, path)
			}
		}
		if len(marks) == 0 {
			break
		}
	}
	return nil
}

// readMarks adds some spares to byMark, unless they were read before.
func (s *spares) readMarks(ctx context.Context, paths []string) error {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for _, path := range paths {
		if s.marked[path] {
			continue
		}
		s.marked[path] = true
		group.Go(func() error {
			file, err := s.readRows(ctx, &tampv1.File{Path: path, Bytes: s.sizes[path]}, func(*format.Row) {})
			if errors.As(err, new(*worker.BadInputError)) {
				return nil // An upload that was cut short, or was swept since the listing.
			} else if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			for _, mark := range marksOf(file) {
				s.byMark[mark] = asInput(file)
			}
			return nil
		})
	}
	return group.Wait()
}

// marksOf returns the marks that a record may have for a file's rows. Which it has depends on what their writer declared.
func marksOf(f *tampv1.File) []uint32 {
	return slices.DeleteFunc([]uint32{uint32(f.GetColumnDigest()), uint32(f.GetDigest()), f.GetChecksum()}, func(mark uint32) bool { return mark == 0 })
}

// readRows shows each row of a file, tombstones included, and returns all that a writer could declare of it.
func (s *spares) readRows(ctx context.Context, file *tampv1.File, see func(*format.Row)) (*tampv1.File, error) {
	f, err := builtin.Of(s.table.Spec)
	if err != nil {
		return nil, err
	}
	codec, err := f.Codec(s.table.Spec)
	if err != nil {
		return nil, err
	}
	task := worker.NewTask(nil, s.store, nil)
	body, err := task.Open(ctx, file)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	scratch, sum := task.NewScratch(), crc32.New(crc32.MakeTable(crc32.Castagnoli))
	defer scratch.Close()
	data, err := scratch.Append(io.TeeReader(body, sum), int64(file.Bytes))
	if err != nil {
		return nil, err
	}
	found, err := format.Describe(codec, data, data.Size(), see)
	if err != nil {
		return nil, &worker.BadInputError{Path: file.Path, Err: err}
	}
	found.Path, found.Checksum = file.Path, new(sum.Sum32())
	return found, nil
}
