package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Task is one attempt at a job, as a [Merger] sees it. Its methods are safe for concurrent use.
// Their transfers count as progress, and their errors say whether the input or the store is at fault.
type Task struct {
	// Job has the input runs, oldest first. Other jobs may share the filters of its rewrite, so do not change those.
	Job   *tampv1.Job
	Table *tampv1.TableSpec

	prefix   string
	store    Store
	progress interface{ Progress() }
	// These are nil outside Run.
	memory *memory
	disk   *diskUse
	turns  chan struct{}
	// endTurn is that of the last turn that the task took.
	endTurn atomic.Pointer[func()]
	packed  map[string]*packedInput
	// stages is nil unless the worker logs at the debug level.
	stages *stages
	// outage is kept because a format's library may hide a failed read, or report it as a damaged file.
	outage atomic.Pointer[StoreDownError]
	// uploaded has the paths that the task has stored itself.
	uploaded sync.Map
}

// NewTask makes a task outside [Run]: to test a merger, or to write an ingest's files with the same code.
// progress, such as a *client.Ingest, may be nil.
func NewTask(lease *tampv1.Lease, store Store, progress interface{ Progress() }) *Task {
	return &Task{Job: lease.GetJob(), Table: lease.GetTable(), prefix: lease.GetPrefix(), store: storeFor(lease, store, progress), progress: progress}
}

// Progress says that work is going on. A merger calls it if it may go minutes without a transfer.
func (t *Task) Progress() {
	if t.progress != nil {
		t.progress.Progress()
	}
}

// Path returns an object key under the lease's prefix, for a merger that uploads by itself. The name may have letters, digits, '.', '_' and '-'.
// A worker may commit a copy of such an object, under another key, since it cannot tell whether the upload was repeated.
func (t *Task) Path(name string) string { return t.prefix + name }

// Open streams a whole input. If its bytes differ from its checksum, the last read fails with a [*BadInputError].
func (t *Task) Open(ctx context.Context, file *tampv1.File) (io.ReadCloser, error) {
	verifier, err := t.NewVerifier(ctx, file)
	if err != nil {
		return nil, err
	}
	body, err := t.OpenRange(ctx, file, 0, int64(file.GetBytes()))
	if err != nil || verifier == nil {
		return body, err
	}
	return &verifiedInput{body, verifier, file.GetBytes()}, nil
}

// OpenRange streams part of an input. The range must lie within the file's declared size.
func (t *Task) OpenRange(ctx context.Context, file *tampv1.File, offset, length int64) (io.ReadCloser, error) {
	if offset < 0 || length < 0 || uint64(offset)+uint64(length) > file.GetBytes() {
		return nil, &BadInputError{file.GetPath(), fmt.Errorf("%d bytes at offset %d lie outside its %d bytes", length, offset, file.GetBytes())}
	}
	in := &input{task: t, ctx: ctx, path: file.GetPath(), end: offset + length, left: length}
	if length == 0 {
		return io.NopCloser(in), nil
	}
	if t.store == nil {
		return nil, errNoStore
	}
	var err error
	if in.body, err = t.get(ctx, file, offset, length); err != nil {
		return nil, in.blame(err)
	}
	return in, nil
}

// ReaderAt gives random access to an input. Each read is one request to the store.
func (t *Task) ReaderAt(ctx context.Context, file *tampv1.File) *io.SectionReader {
	return io.NewSectionReader(rangeReader{t, ctx, file}, 0, int64(file.GetBytes()))
}

// Upload stores an output that is already at hand. It returns a file with its path, size and checksum,
// for the caller to complete. It fails if the body changes meanwhile.
//
// Commit the path that it returns. That differs from Path(name) if a first try got no answer in time.
// In a table with packs, an ingest's small file is uploaded only by the ingest's commit, which then sets its path.
func (t *Task) Upload(ctx context.Context, name string, body io.ReadSeeker, size int64) (*tampv1.File, error) {
	summed := t.newSums()
	steady, err := newSteadyBody(body, size, &summed)
	if err != nil {
		return nil, fmt.Errorf("cannot read output %s: %w", name, err)
	}
	file, err := t.put(ctx, name, io.NewSectionReader(steady, 0, size), size, summed)
	if steady.changed.Load() {
		if down, ok := errors.AsType[*StoreDownError](err); ok {
			t.outage.CompareAndSwap(down, nil)
		}
		return nil, fmt.Errorf("cannot upload output %s: %w", name, errChanged)
	}
	return file, err
}

func (t *Task) put(ctx context.Context, name string, body io.ReadSeeker, size int64, summed sums) (*tampv1.File, error) {
	if t.store == nil {
		return nil, errNoStore
	}
	path, err := t.storeOrKeep(ctx, name, t.reportingProgress(body), size)
	if _, own := errors.AsType[*ScratchError](err); own {
		return nil, err
	}
	if err != nil {
		return nil, t.storeDown(ctx, err)
	}
	t.uploaded.Store(path, nil)
	if summed.hash != nil {
		summed.noter.NoteHash(path, summed.hash.Sum64())
	}
	return &tampv1.File{Path: path, Bytes: uint64(size), Checksum: new(summed.checksum)}, nil
}

var errNoStore = errors.New("this worker has no object store; set Config.Store")

// storeDown blames the store, unless the transfer was called off.
func (t *Task) storeDown(ctx context.Context, err error) error {
	if errors.Is(ctx.Err(), context.Canceled) {
		return err
	}
	down := &StoreDownError{err}
	t.outage.CompareAndSwap(nil, down)
	return down
}

type input struct {
	task *Task
	ctx  context.Context
	path string
	body io.ReadCloser
	// The offset at which the range ends, and how far that is.
	end, left int64
}

func (in *input) Read(p []byte) (int, error) {
	if in.left == 0 {
		return 0, io.EOF
	}
	n, err := in.body.Read(p[:min(int64(len(p)), in.left)])
	if n > 0 {
		in.left -= int64(n)
		in.task.Progress()
	}
	if err == nil || in.left == 0 {
		return n, nil
	}
	return n, in.blame(err)
}

func (in *input) Close() error { return in.body.Close() }

func (in *input) blame(err error) error {
	switch {
	case err == io.EOF: //nolint:errorlint // A wrapped EOF is a connection that broke, not an object that ended.
		return &BadInputError{in.path, errors.New("the object is shorter than its declared size")}
	case errors.Is(err, fs.ErrNotExist):
		return &BadInputError{in.path, err}
	}
	return in.task.storeDown(in.ctx, &readError{err, in.path, in.end - in.left})
}

type rangeReader struct {
	task *Task
	ctx  context.Context
	file *tampv1.File
}

func (r rangeReader) ReadAt(p []byte, offset int64) (int, error) {
	body, err := r.task.OpenRange(r.ctx, r.file, offset, int64(len(p)))
	if err != nil {
		return 0, err
	}
	defer body.Close()
	return io.ReadFull(body, p)
}

// reportingProgress keeps a body's ReadAt, with which a store can send it without copying it.
func (t *Task) reportingProgress(body io.ReadSeeker) io.ReadSeeker {
	if at, ok := body.(io.ReaderAt); ok {
		return uploadAt{upload{body, t}, at}
	}
	return upload{body, t}
}

type uploadAt struct {
	upload
	source io.ReaderAt
}

func (u uploadAt) ReadAt(p []byte, offset int64) (int, error) {
	u.task.Progress()
	return u.source.ReadAt(p, offset)
}

type upload struct {
	io.ReadSeeker
	task *Task
}

func (u upload) Read(p []byte) (int, error) {
	u.task.Progress()
	return u.ReadSeeker.Read(p)
}
