package store

import (
	"context"
	"errors"
	"hash/maphash"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/quarrystone/tamp/internal/dev/store/smalldb"
)

// backend replaces the calls of versitygw's that make, list or remove objects.
type backend struct {
	*posix.Posix
	// bucket is the one that the store makes, and whose small objects the front serves.
	bucket  string
	folders *folders
	changes changes
	// openBucket gives a listing its folders.
	openBucket func(string) fs.FS
	kept       keptFolders
	sync       bool
	// small has the bucket's small objects. It is nil if every object is a file.
	small *smalldb.DB
	// These bound the threads that wait for the disk.
	syncing, listing, reading, receiving, deleting chan struct{}
	// turns, by the hash of an upload's id, let one call at a time complete it, abort it or add a part to it.
	turns [1024]sync.Mutex
	// moving is for moveLockOf, and matching for holdOffDeletes.
	moving, matching [64]sync.RWMutex
	seed             maphash.Seed
}

// openBackend finishes what a crash interrupted. It also changes the working directory to dir.
func openBackend(dir, bucket string, synced bool) (*backend, error) {
	b := &backend{
		bucket:     bucket,
		folders:    newFolders(),
		openBucket: os.DirFS,
		changes:    changes{alone: map[string]chan struct{}{}, others: map[string]int{}},
		sync:       synced,
		syncing:    make(chan struct{}, maxDiskCalls),
		listing:    make(chan struct{}, maxDiskCalls),
		reading:    make(chan struct{}, maxDiskCalls),
		receiving:  make(chan struct{}, maxDiskCalls),
		deleting:   make(chan struct{}, maxDiskCalls),
		seed:       maphash.MakeSeed(),
	}
	var err error
	b.Posix, err = posix.New(dir, attributes{sync: b.syncStaged}, posix.PosixOpts{
		ValidateBucketNames: true,
		Concurrency:         maxDiskCalls,
		IOBufferSize:        64 << 10,
		CopyObjectThreshold: 5 << 30, // As in S3. Left at 0, it refuses every copy.
		ForceNoObjLockFile:  true,    // The folder's lock keeps other gateways out.
	})
	if err != nil {
		return nil, err
	}
	return b, errors.Join(reopenUploads(), removeLeftovers(), replayJournals())
}

func (b *backend) PutObject(ctx context.Context, in s3response.PutObjectInput) (out s3response.PutObjectOutput, err error) {
	err = b.publish(in.Bucket, in.Key, in.ContentLength, func() error {
		return b.withBody(in.Body, in.ContentLength, func(body io.Reader) (err error) {
			in.Body = body
			// Unlike PutObject, this takes none of the places that versitygw's other calls wait for.
			release := func() {}
			defer func() { release() }()
			out, err = b.PutObjectWithPostFunc(ctx, in, func(*os.File) error {
				release = b.holdOffDeletes(in.Bucket, in.Key, in.IfMatch) // The body has arrived, and the condition is judged next.
				return nil
			})
			return err
		})
	})
	return out, err
}

// DeleteBucket keeps the store's own bucket, whose folder holds the database.
func (b *backend) DeleteBucket(ctx context.Context, bucket string) error {
	if bucket == b.bucket {
		return s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	return b.Posix.DeleteBucket(ctx, bucket)
}

// publish runs a write of versitygw's that gives an object its name, and returns once that name is on disk.
// With no write, it only moves the object out of the database. The size is nil if it is not known.
func (b *backend) publish(bucket, key *string, size *int64, write func() error) error {
	path, err := newObjectPath(bucket, key)
	if err != nil {
		return err
	}
	if err := b.checkRoom(size); err != nil {
		return err
	}
	b.changes.begin(path)
	defer b.changes.end(path)
	defer b.kept.note(path)
	b.folders.hold(path)
	if err = b.moveToFile(path); err != nil {
		err = refusalOf(err)
	} else if write != nil {
		if err = write(); err == nil && b.sync {
			err = b.syncObject(path)
		}
	}
	b.folders.release(path)
	if err != nil {
		b.prune(path)
	}
	return err
}

// prune removes the empty folders above path.
func (b *backend) prune(path string) {
	b.folders.prune(path)
	b.kept.note(path)
}

// checkRoom keeps new files from taking the room that the database needs to delete.
func (b *backend) checkRoom(size *int64) error {
	if size == nil || *size < 0 {
		size = new(int64(math.MaxInt64))
	}
	if b.small != nil && !b.small.Admit(*size) {
		return s3err.GetAPIError(s3err.ErrNoSpaceLeftOnDevice)
	}
	return nil
}

// refusalOf names the errors of the file system that a client can do something about.
func refusalOf(err error) error {
	switch {
	case smalldb.IsFull(err):
		return s3err.GetAPIError(s3err.ErrNoSpaceLeftOnDevice)
	case errors.Is(err, syscall.ENOTDIR):
		return s3err.GetAPIError(s3err.ErrObjectParentIsFile)
	case errors.Is(err, syscall.EISDIR), errors.Is(err, fs.ErrExist):
		return s3err.GetAPIError(s3err.ErrExistingObjectIsDirectory)
	}
	return err
}

func (b *backend) syncStaged(staged *os.File) error {
	if !b.sync {
		return nil
	}
	b.syncing <- struct{}{}
	defer func() { <-b.syncing }()
	return staged.Sync()
}

func (b *backend) syncObject(path string) error {
	b.syncing <- struct{}{}
	defer func() { <-b.syncing }()
	// The object is absent only if a delete overtook this write.
	if err := syncPath(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := syncPath(filepath.Dir(path)); err != nil {
		return err
	}
	return b.folders.syncNames(path)
}

// syncPath is a variable so that a test can tell what a power cut would keep.
var syncPath = func(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
