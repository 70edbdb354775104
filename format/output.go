package format

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// RunWriter uploads sorted rows as runs, and starts a new file at the table's target size and at each
// of a job's cut keys. Equal keys stay in one file. After an error it takes no more rows.
type RunWriter struct {
	ctx         context.Context
	task        *worker.Task
	codec       Codec
	appendOnly  bool
	targetBytes uint64
	// cuts are the job's cut keys that are above every key so far.
	cuts Cuts
	// readsBack is set if each file is read again before it is uploaded.
	readsBack bool
	// named counts the files of all runs, so that no name is used twice.
	named int
	err   error
	// uploads is set if files are uploaded in the background.
	uploads *errgroup.Group

	// files are the run's so far. The last is being written if out is set, and its MaxKey is then the last key added.
	files  []*tampv1.File
	out    *worker.Output
	writer Writer
}

// Cuts are rising keys, each of which must begin a new file.
type Cuts [][]byte

// Pass forgets the cuts up to and including key, and reports whether there were any.
func (c *Cuts) Pass(key []byte) bool {
	before := len(*c)
	for len(*c) > 0 && bytes.Compare((*c)[0], key) <= 0 {
		*c = (*c)[1:]
	}
	return len(*c) < before
}

// NewRunWriter returns a writer of files under a task's lease. For an ingest, make the task with
// worker.NewTask. Use one RunWriter for all of a lease's runs, and call Close.
func NewRunWriter(ctx context.Context, task *worker.Task, f Format) (*RunWriter, error) {
	codec, err := codecFor(f, task.Table)
	if err != nil {
		return nil, err
	}
	return &RunWriter{
		ctx: ctx, task: task, codec: codec, appendOnly: appendOnly(task.Table),
		targetBytes: cmp.Or(task.Table.GetPolicy().GetTargetFileBytes(), math.MaxUint64), cuts: task.Job.GetCutKeys(),
	}, nil
}

// Add appends a row to the run. Keys must rise; in an append-only table they may also repeat.
func (w *RunWriter) Add(row *Row) error { return w.addHashed(row, row.Hash()) }

func (w *RunWriter) addHashed(row *Row, hash uint64) error {
	if w.err != nil {
		return w.err
	}
	if err := w.add(row, hash); err != nil {
		w.err = err
	}
	return w.err
}

func (w *RunWriter) add(row *Row, hash uint64) error {
	if row.Deleted && w.appendOnly {
		return fmt.Errorf("cannot delete key %.80q: the table is append only", row.Key)
	}
	if len(row.Key) > MaxKeyBytes {
		return fmt.Errorf("key %.80q has %d bytes, and the limit is %d", row.Key, len(row.Key), MaxKeyBytes)
	}
	cut := w.cuts.Pass(row.Key)
	if w.out != nil {
		last := w.files[len(w.files)-1].MaxKey
		order := bytes.Compare(row.Key, last)
		if order < 0 || order == 0 && !w.appendOnly {
			return fmt.Errorf("key %.80q does not sort after %.80q: sort the rows, and give a newest-wins table each key once", row.Key, last)
		}
		if cut || order > 0 && w.writer.Size() >= w.targetBytes {
			if err := w.endFile(); err != nil {
				return err
			}
		}
	}
	if w.out == nil {
		if err := w.startFile(row.Key); err != nil {
			return err
		}
	}
	if err := w.writer.Add(row); err != nil {
		return err
	}
	file := w.files[len(w.files)-1]
	file.Rows++
	file.MaxKey = append(file.MaxKey[:0], row.Key...)
	*file.Digest += hash
	if row.Deleted {
		*file.Tombstones++
	}
	return nil
}

func (w *RunWriter) startFile(key []byte) (err error) {
	out := w.task.Create(strconv.Itoa(w.named) + w.codec.Extension())
	w.named++
	if w.writer, err = w.codec.NewWriter(out); err != nil {
		out.Close()
		return err
	}
	w.out = out
	w.files = append(w.files, &tampv1.File{MinKey: bytes.Clone(key), Digest: new(uint64), Tombstones: new(uint64)})
	return nil
}

func (w *RunWriter) endFile() error {
	out, file := w.out, w.files[len(w.files)-1]
	w.out = nil
	if err := w.seal(out, file); err != nil {
		out.Close()
		return err
	}
	if w.uploads == nil {
		return w.upload(out, file)
	}
	w.uploads.Go(func() error { return w.upload(out, file) })
	return context.Cause(w.ctx)
}

// seal writes the end of a file, and checks it if that is asked for.
func (w *RunWriter) seal(out *worker.Output, file *tampv1.File) error {
	if err := w.writer.Close(); err != nil || !w.readsBack {
		return err
	}
	err := w.readBack(out, file)
	if _, own := errors.AsType[*worker.ScratchError](err); own || err == nil {
		return err
	}
	return fmt.Errorf("the merger is faulty: an output does not read back: %w", err)
}

func (w *RunWriter) upload(out *worker.Output, file *tampv1.File) error {
	stored, err := out.Finish(w.ctx)
	if err != nil {
		return err
	}
	file.Path, file.Bytes, file.Checksum = stored.Path, stored.Bytes, stored.Checksum
	return nil
}

// UploadInBackground lets up to limit files upload while the next are written, which pays if there are many runs.
// Call it before the first Add. The files that EndRun returns are then complete, and in the store, only once wait
// has returned nil. Add nothing after wait.
func (w *RunWriter) UploadInBackground(limit int) (wait func() error) {
	w.uploads, w.ctx = errgroup.WithContext(w.ctx)
	w.uploads.SetLimit(limit)
	return w.uploads.Wait
}

// readBack requires a finished file to hold the rows that were added to it.
func (w *RunWriter) readBack(out *worker.Output, file *tampv1.File) (err error) {
	defer survive(&err)
	reader, err := w.codec.NewReader(out, out.Size())
	if err != nil {
		return err
	}
	defer reader.Close()
	found := &tampv1.File{MinKey: file.MinKey, Digest: new(uint64)}
	for row := new(Row); ; found.Rows++ {
		if err := reader.Next(row); err == io.EOF { //nolint:errorlint // An EOF that is wrapped means a file cut short.
			return CheckFile(file, found)
		} else if err != nil {
			return err
		}
		if bytes.Compare(row.Key, found.MaxKey) < 0 {
			return fmt.Errorf("row %d is out of key order", found.Rows+1)
		}
		found.MaxKey = append(found.MaxKey[:0], row.Key...)
		*found.Digest += row.Hash()
	}
}

// EndRun returns the run's files once all are in the store. A later Add starts another run.
func (w *RunWriter) EndRun() ([]*tampv1.File, error) {
	if w.err == nil && w.out != nil {
		w.err = w.endFile()
	}
	if w.err != nil {
		return nil, w.err
	}
	files := w.files
	w.files = nil
	return files, nil
}

// WriteRun uploads rows in any order as one run, and leaves them as they are. Of rows with the same
// key, a newest-wins table gets only the last.
func (w *RunWriter) WriteRun(rows []Row) ([]*tampv1.File, error) {
	byKey := func(a, b Row) int { return bytes.Compare(a.Key, b.Key) }
	if !slices.IsSortedFunc(rows, byKey) {
		rows = slices.SortedStableFunc(slices.Values(rows), byKey)
	}
	for i := range rows {
		if !w.appendOnly && i+1 < len(rows) && bytes.Equal(rows[i].Key, rows[i+1].Key) {
			continue
		}
		if err := w.Add(&rows[i]); err != nil {
			return nil, err
		}
	}
	return w.EndRun()
}

var errClosed = errors.New("the run writer is closed")

// Close abandons the file that is being written, if any. Files already uploaded are left for the
// commit, or for the collector.
func (w *RunWriter) Close() {
	if w.out != nil {
		_ = w.writer.Close()
		w.out.Close()
		w.out = nil
	}
	w.err = errClosed
}

func codecFor(f Format, table *tampv1.TableSpec) (Codec, error) {
	if f.Name() != table.GetFormat() {
		return nil, fmt.Errorf("table %q has format %q, not %q", table.GetName(), table.GetFormat(), f.Name())
	}
	return f.Codec(table)
}
