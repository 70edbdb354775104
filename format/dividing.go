package format

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/format/internal/merging"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// A Surveyor is a Codec that can tell where a file's bytes lie among its keys, without reading all of it.
type Surveyor interface {
	Codec
	// Survey visits rising keys, each with about how many of the file's bytes lie between the one before and it.
	// It may be called concurrently. If it returns [ErrCannotSeek] before any visit, the file's rows are read instead.
	Survey(file io.ReaderAt, size int64, visit func(key []byte, bytes uint64)) error
}

const (
	// So many landmarks for each part keep a part within a few hundredths of its share.
	landmarksPerPart, leastLandmarksPerFile = 64, 8
	// A job begins to read no more files row by row once it has read this much. It knows only the ends of the others.
	maxRowSurveyBytes = 1 << 30
)

// A landmark stands for the bytes of one file that lie shortly before a key.
type landmark struct {
	key   []byte
	bytes uint64
}

// landmarks are spread evenly over one file's bytes, and there are fewer than twice limit of them.
type landmarks struct {
	slice         merging.Slice
	limit         int
	kept          []landmark
	step, pending uint64
}

func (l *landmarks) visit(key []byte, size uint64) {
	if bytes.Compare(key, l.slice.From) <= 0 || l.slice.Beyond(key) || len(key) > MaxKeyBytes {
		return
	}
	if l.pending += size; l.pending < l.step {
		return
	}
	l.kept, l.pending = append(l.kept, landmark{bytes.Clone(key), l.pending}), 0
	if len(l.kept) == 2*l.limit {
		var total uint64
		for i := range l.limit {
			l.kept[i] = landmark{l.kept[2*i+1].key, l.kept[2*i].bytes + l.kept[2*i+1].bytes}
			total += l.kept[i].bytes
		}
		l.kept, l.step = l.kept[:l.limit], total/uint64(l.limit)
	}
}

// A survey is a job that merges nothing, and finds the keys at which to divide a large merge.
type survey struct {
	source
	readByRows atomic.Uint64
}

func (s *survey) dividingKeys() ([][]byte, error) {
	var files []*tampv1.File
	for _, run := range s.task.Job.GetInputs() {
		files = append(files, run.Files...)
	}
	parts, found := int(s.task.Job.GetSlice().GetDivideInto()), make([]landmarks, len(files))
	group, ctx := errgroup.WithContext(s.ctx)
	group.SetLimit(maxOpening)
	for i, file := range files {
		found[i] = landmarks{slice: s.ledger.Slice, limit: max(landmarksPerPart*parts/len(files), leastLandmarksPerFile)}
		group.Go(func() error { return s.surveyFile(ctx, file, found[i].visit) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var all []landmark
	for _, ofFile := range found {
		all = append(all, ofFile.kept...)
	}
	return divide(all, parts), nil
}

func (s *survey) surveyFile(ctx context.Context, file *tampv1.File, visit func([]byte, uint64)) (err error) {
	c := &cursor{source: &source{task: s.task, ctx: ctx, isJob: true, windowBytes: minWindow}}
	c.budget = &budget{ctx: ctx, task: s.task, base: maxWindows * minWindow}
	defer c.budget.close()
	if err := c.budget.grow(0, 0); err != nil {
		return err
	}
	// Nothing is checked against the file's checksum, since a wrong key costs only balance.
	in, err := c.openObject(file, true)
	if err != nil {
		return err
	}
	defer in.close()
	if err := s.surveyObject(in, visit); err != nil {
		return in.blame(err)
	}
	return nil
}

func (s *survey) surveyObject(in *object, visit func([]byte, uint64)) (err error) {
	defer survive(&err)
	if surveyor, ok := s.codec.(Surveyor); ok {
		if err := surveyor.Survey(in, in.size, visit); !errors.Is(err, ErrCannotSeek) {
			return err
		}
	}
	file := in.file
	if s.readByRows.Add(file.Bytes)-file.Bytes >= maxRowSurveyBytes {
		visit(file.MinKey, file.Bytes/2)
		visit(file.MaxKey, file.Bytes/2)
		return nil
	}
	counted := &countedFile{object: in}
	reader, err := s.codec.NewReader(counted, in.size)
	if err != nil {
		return err
	}
	defer reader.Close()
	in.WillRead(0, in.size)
	counted.bytes.Store(0)
	for row := new(Row); ; {
		if err := reader.Next(row); err == io.EOF { //nolint:errorlint // An EOF that is wrapped means a file cut short.
			return nil
		} else if err != nil {
			return err
		}
		// A reader that took the whole file at once leaves one byte for each row, which still divides by rows.
		visit(row.Key, max(counted.bytes.Swap(0), 1))
	}
}

// A countedFile tells how many bytes a reader has needed for its rows.
type countedFile struct {
	*object
	bytes atomic.Uint64
}

func (f *countedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.bytes.Add(uint64(len(p)))
	return f.object.ReadAt(p, offset)
}

// divide returns fewer keys than parts, between which the landmarks have about equal bytes.
func divide(all []landmark, parts int) (keys [][]byte) {
	slices.SortFunc(all, func(a, b landmark) int { return bytes.Compare(a.key, b.key) })
	var left, inPart uint64
	for _, mark := range all {
		left += mark.bytes
	}
	for _, mark := range all {
		inPart += mark.bytes
		isNew := len(keys) == 0 || !bytes.Equal(keys[len(keys)-1], mark.key)
		if partsLeft := parts - len(keys); partsLeft > 1 && inPart < left && inPart >= left/uint64(partsLeft) && isNew {
			keys, left, inPart = append(keys, mark.key), left-inPart, 0
		}
	}
	return keys
}

func findDividingKeys(ctx context.Context, task *worker.Task, out *RunWriter) (worker.Result, error) {
	s := &survey{source: source{ctx: ctx, task: task, codec: out.codec, ledger: out.ledger}}
	keys, err := s.dividingKeys()
	return worker.Result{DividingKeys: keys}, err
}
