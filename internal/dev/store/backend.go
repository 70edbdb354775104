package store

import (
	"context"
	"errors"
	"hash/maphash"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
)

// backend replaces the calls of versitygw's that make, list or remove objects.
type backend struct {
	*posix.Posix
	attributes *attributes
	folders    *folders
	sync       bool
	// These bound the threads that wait for the disk.
	syncing, listing chan struct{}
	// naming, by the hash of a path, keeps an object from appearing between a PUT's look for it and that PUT's link.
	naming [1024]sync.Mutex
	// completing, by the hash of an upload's id, lets one call at a time complete it.
	completing [1024]sync.Mutex
	seed       maphash.Seed
}

// openBackend also changes the working directory to dir.
func openBackend(dir string, synced bool) (*backend, error) {
	b := &backend{
		folders: newFolders(),
		sync:    synced,
		syncing: make(chan struct{}, maxDiskCalls),
		listing: make(chan struct{}, maxDiskCalls),
		seed:    maphash.MakeSeed(),
	}
	b.attributes = &attributes{sync: b.syncStaged, careful: map[string]int{}}
	var err error
	b.Posix, err = posix.New(dir, b.attributes, posix.PosixOpts{
		ValidateBucketNames: true,
		Concurrency:         maxDiskCalls,
		IOBufferSize:        64 << 10,
		CopyObjectThreshold: 5 << 30, // As in S3. Left at 0, it refuses every copy.
		ForceNoObjLockFile:  true,    // The folder's lock keeps other gateways out.
	})
	if err != nil {
		return nil, err
	}
	return b, reopenUploads()
}

func (b *backend) PutObject(ctx context.Context, in s3response.PutObjectInput) (out s3response.PutObjectOutput, err error) {
	err = b.publish(in.Bucket, in.Key, func(path string) (err error) {
		naming := &b.naming[maphash.String(b.seed, path)%uint64(len(b.naming))]
		out, err = func() (s3response.PutObjectOutput, error) {
			unlock := func() {}
			defer func() { unlock() }()
			return b.PutObjectWithPostFunc(ctx, in, func(staged *os.File) error {
				naming.Lock()
				unlock = naming.Unlock
				// A delayed PUT can land after its own retry was acknowledged and committed. It must
				// not put unsynced bytes in the place of synced ones. A new name risks nothing.
				if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
					return nil
				}
				return b.syncStaged(staged)
			})
		}()
		return err
	})
	return out, err
}

func (b *backend) CopyObject(ctx context.Context, in s3response.CopyObjectInput) (out s3response.CopyObjectOutput, err error) {
	err = b.publish(in.Bucket, in.Key, func(path string) (err error) {
		defer b.attributes.syncBeforeNaming(path)()
		out, err = b.Posix.CopyObject(ctx, in)
		return err
	})
	return out, err
}

// publish runs a write that gives an object its name, and returns once that name is on disk.
func (b *backend) publish(bucket, key *string, write func(path string) error) error {
	path, err := objectPath(bucket, key)
	if err != nil {
		return err
	}
	b.folders.hold(path)
	err = write(path)
	if err == nil && b.sync {
		err = b.syncObject(path)
	}
	b.folders.release(path)
	if err != nil {
		b.folders.prune(path)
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

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// DeleteObject is not synced: an object that comes back after a power cut is an orphan, and is swept again.
func (b *backend) DeleteObject(ctx context.Context, in *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	if in.IfMatch != nil || in.IfMatchSize != nil || in.IfMatchLastModifiedTime != nil {
		return nil, s3err.GetAPIError(s3err.ErrNotImplemented)
	}
	if _, err := b.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: in.Bucket}); err != nil {
		return nil, err
	}
	path, err := unlink(in.Bucket, in.Key)
	if err != nil {
		return nil, err
	}
	b.folders.prune(path)
	return &s3.DeleteObjectOutput{}, nil
}

func (b *backend) DeleteObjects(ctx context.Context, in *s3.DeleteObjectsInput) (result s3response.DeleteResult, err error) {
	if _, err := b.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: in.Bucket}); err != nil {
		return result, err
	}
	lastInFolder := map[string]string{}
	for _, object := range in.Delete.Objects {
		path, err := unlink(in.Bucket, object.Key)
		if err != nil {
			result.Error = append(result.Error, s3err.ObjectDeleteError(object.Key, object.VersionId, err))
			continue
		}
		lastInFolder[filepath.Dir(path)] = path
		result.Deleted = append(result.Deleted, types.DeletedObject{Key: object.Key})
	}
	for _, path := range lastInFolder {
		b.folders.prune(path)
	}
	return result, nil
}

// unlink removes an object and leaves its folder. As in S3, removing what is no object succeeds.
func unlink(bucket, key *string) (path string, err error) {
	if path, err = objectPath(bucket, key); err != nil {
		return "", err
	}
	if err = syscall.Unlink(path); err == nil {
		return path, nil
	}
	if info, statErr := os.Lstat(path); gone(statErr) || statErr == nil && info.IsDir() {
		return path, nil
	}
	return "", err
}

// objectPath refuses keys that are not plain paths, such as "a/", "a//b" and "../a". A file system
// would give them the name of another key, of a folder, or of something outside the bucket.
func objectPath(bucket, key *string) (string, error) {
	path := aws.ToString(bucket) + "/" + aws.ToString(key)
	if !fs.ValidPath(path) || strings.HasPrefix(aws.ToString(key), posix.MetaTmpDir+"/") || overwriting.MatchString(filepath.Base(path)) {
		return "", s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	return filepath.FromSlash(path), nil
}
