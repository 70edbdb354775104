package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"syscall"
	"time"

	"github.com/quarrystone/tamp/internal/freshname"
	"github.com/quarrystone/tamp/internal/packname"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The cause of a failed attempt decides what it costs. Only a job's own faults lead to splitting and
// quarantine, so the worker looks into the faults that could be its own, or the store's, before it reports them.

const (
	// What the cluster takes in one commit, less room for the token and the drops.
	maxResultBytes = 2<<20 - 1024
	maxResultFiles = 10_000

	probeName = "store-probe"
	probeByte = '?'
	// A store that fails at random does not pass for one that refuses an input in so many rounds. Where they are
	// slow, each failure has had several tries.
	blameRounds, blamePatience = 12, 3 * time.Second
)

// errResultTooLarge has the job's next attempt write larger files, and so fewer.
var errResultTooLarge = errors.New("the result is too large for one commit")

func checkResultSize(files []*tampv1.File) error {
	size := (&tampv1.Run{Files: files}).SizeVT()
	if size > maxResultBytes || len(files) > maxResultFiles {
		return fmt.Errorf("%w: it has %d files and %d bytes of metadata", errResultTooLarge, len(files), size)
	}
	return nil
}

// A readError is a read that the store did not serve.
type readError struct {
	error
	path   string
	offset int64
}

func (e *readError) Unwrap() error { return e.error }

// A sparingError can tell that it says nothing of the object that was asked for.
type sparingError interface {
	error
	SparesObject() bool
}

// blameStore decides whether the store is down, or refuses just one input, as it does an archived object.
// It is the input's fault if that read keeps failing between reads of an object that this worker has
// just written, unless the store's answer is about something else.
func (t *Task) blameStore(ctx context.Context, outage *StoreDownError) error {
	failed, ok := errors.AsType[*readError](outage)
	if !ok {
		return t.scopeOutage(ctx, outage)
	}
	probe, err := t.putProbe(ctx)
	readsProbe := func() bool {
		b, err := t.readByte(ctx, probe, 0)
		return err == nil && b == probeByte
	}
	if err != nil || !readsProbe() {
		return t.scopeOutage(ctx, outage)
	}
	var refusal error
	for round, began := 0, time.Now(); round == 0 || round < blameRounds && time.Since(began) < blamePatience; round++ {
		if _, refusal = t.readByte(ctx, failed.path, failed.offset); refusal == nil || !readsProbe() {
			return outage
		}
	}
	if told, is := errors.AsType[sparingError](refusal); is && told.SparesObject() {
		return refusedTableError{outage}
	}
	return &BadInputError{failed.path, fmt.Errorf("the store serves other objects, but not this one: %w", refusal)}
}

// putProbe writes an object under the lease's prefix, where it is swept like any other orphan.
func (t *Task) putProbe(ctx context.Context) (path string, err error) {
	return freshname.Put(ctx, t.store, t.Path(probeName), bytes.NewReader([]byte{probeByte}), 1)
}

// A refusedTableError says that the store does not serve a job, although it answers for objects outside the job's table.
// The worker must not hold back for it, since other tables' jobs would then wait.
type refusedTableError struct{ *StoreDownError }

func (e refusedTableError) Unwrap() error { return e.StoreDownError }

// scopeOutage decides whether the store is down as a whole. It asks for an object beside the tables' folders, which
// nobody has written, so a store that works says that it is missing, or that it may not be read.
func (t *Task) scopeOutage(ctx context.Context, outage *StoreDownError) error {
	_, err := t.readByte(ctx, path.Join(path.Dir(path.Dir(t.prefix)), probeName), 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return refusedTableError{outage}
	}
	return outage
}

func (t *Task) readByte(ctx context.Context, path string, offset int64) (byte, error) {
	body, err := packname.Get(ctx, t.store, path, offset, 1)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	var b [1]byte
	_, err = io.ReadFull(body, b[:])
	return b[0], err
}

// isLocalFault reports whether an error comes from this machine: it has run out of something, or its
// temporary folder cannot be written.
func isLocalFault(err error) bool {
	for _, shortage := range []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		if errors.Is(err, shortage) {
			return true
		}
	}
	if _, inScratch := errors.AsType[*ScratchError](err); inScratch {
		return true
	}
	_, onDisk := errors.AsType[*fs.PathError](err)
	return onDisk && !canWriteScratch()
}

func canWriteScratch() bool {
	f, err := os.CreateTemp("", "tamp-probe-")
	if err != nil {
		return false
	}
	_, err = f.Write([]byte{0})
	return errors.Join(err, f.Close(), os.Remove(f.Name())) == nil
}

// releaseFor returns the release of an attempt that failed by itself, and was not interrupted.
func releaseFor(err error) *tampv1.ReleaseRequest {
	release := &tampv1.ReleaseRequest{Cause: tampv1.ReleaseCause_RELEASE_CAUSE_FAILED, Reason: err.Error()}
	_, down := errors.AsType[*StoreDownError](err)
	bad, isBad := errors.AsType[*BadInputError](err)
	noRoom, isTooLarge := errors.AsType[*noRoomError](err)
	_, outgrowsDisk := errors.AsType[*noDiskError](err)
	switch {
	case outgrowsDisk:
		release.Cause = tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM
	case isTooLarge:
		release.Cause, release.NeedsMemoryBytes = tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM, uint64(noRoom.needs)
	case down:
		release.Cause = tampv1.ReleaseCause_RELEASE_CAUSE_STORE_DOWN
	case errors.Is(err, errResultTooLarge):
		release.Cause = tampv1.ReleaseCause_RELEASE_CAUSE_RESULT_TOO_LARGE
	case isLocalFault(err):
		release.Cause = tampv1.ReleaseCause_RELEASE_CAUSE_WORKER_FAULT
	case isBad && errors.Is(bad, ErrUnfit):
		release.Cause, release.BadPath = tampv1.ReleaseCause_RELEASE_CAUSE_UNFIT_INPUT, bad.Path
	case isBad:
		release.Cause, release.BadPath = tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT, bad.Path
	}
	return release
}
