package merging

import (
	"context"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An Upload stores one file and frees its local copy. It returns the file's path, size and checksum.
type Upload func(context.Context) (*tampv1.File, error)

// An Uploader names the files of one lease and stores them, each while the next is being written.
// Only calls of Start may be concurrent. It must be closed.
type Uploader struct {
	// Limit is how many files may be uploading at once. With the default of 1 they finish in order.
	// It must be set before the first upload.
	Limit int

	ctx       context.Context
	extension string
	named     int
	// These are nil until a file is uploaded in the background.
	background *errgroup.Group
	cancel     context.CancelCauseFunc
	prepare    sync.Once
}

// NewUploader returns an uploader of files whose names end in an extension.
func NewUploader(ctx context.Context, extension string) *Uploader {
	return &Uploader{Limit: 1, ctx: ctx, extension: extension}
}

// NextName returns a name that no other file of the lease has.
func (u *Uploader) NextName() string {
	u.named++
	return strconv.Itoa(u.named-1) + u.extension
}

// Start begins an upload once there is room for it, and returns the failure of any earlier one.
// The file is complete only when Wait has returned nil.
func (u *Uploader) Start(file *tampv1.File, upload Upload) error {
	u.prepare.Do(func() {
		u.background = &errgroup.Group{}
		u.background.SetLimit(u.Limit)
		u.ctx, u.cancel = context.WithCancelCause(u.ctx)
	})
	u.background.Go(func() error {
		err := u.store(file, upload)
		if err != nil {
			u.cancel(err)
		}
		return err
	})
	return context.Cause(u.ctx)
}

// Finish is Start and Wait, for a run's last file. It spares a job of one file the cost of another goroutine.
func (u *Uploader) Finish(file *tampv1.File, upload Upload) error {
	if u.background == nil {
		return u.store(file, upload)
	}
	_ = u.Start(file, upload) // Wait returns the same failure.
	return u.Wait()
}

func (u *Uploader) store(file *tampv1.File, upload Upload) error {
	stored, err := upload(u.ctx)
	if err != nil {
		return err
	}
	file.Path, file.Bytes, file.Checksum = stored.Path, stored.Bytes, stored.Checksum
	return nil
}

// Wait returns once no upload is running. It returns nil if every file is in the store.
func (u *Uploader) Wait() error {
	if u.background == nil || u.background.Wait() == nil {
		return nil
	}
	// The first failure calls the other uploads off, and one of those may have returned before it.
	return context.Cause(u.ctx)
}

// Close calls off any uploads that are running, and waits for them.
func (u *Uploader) Close() {
	if u.background != nil {
		u.cancel(nil)
		_ = u.background.Wait()
	}
}
