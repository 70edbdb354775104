package store

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
)

// DeleteObject does not sync a file's folder: an object that comes back after a power cut is an orphan, and is swept again.
func (b *backend) DeleteObject(ctx context.Context, in *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	if in.IfMatch != nil || in.IfMatchSize != nil || in.IfMatchLastModifiedTime != nil || namesVersion(in.VersionId) {
		return nil, s3err.GetAPIError(s3err.ErrNotImplemented)
	}
	if _, err := b.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: in.Bucket}); err != nil {
		return nil, err
	}
	path, err := objectPath(in.Bucket, in.Key)
	if err != nil {
		return nil, err
	}
	return &s3.DeleteObjectOutput{}, b.remove([]string{path})[0]
}

func (b *backend) DeleteObjects(ctx context.Context, in *s3.DeleteObjectsInput) (result s3response.DeleteResult, err error) {
	if _, err := b.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: in.Bucket}); err != nil {
		return result, err
	}
	var paths []string
	var allowed []types.ObjectIdentifier
	for _, o := range in.Delete.Objects {
		path, err := objectPath(in.Bucket, o.Key)
		if o.ETag != nil || o.Size != nil || o.LastModifiedTime != nil || namesVersion(o.VersionId) {
			err = s3err.GetAPIError(s3err.ErrNotImplemented)
		}
		if err != nil {
			result.Error = append(result.Error, s3err.ObjectDeleteError(o.Key, o.VersionId, err))
			continue
		}
		paths, allowed = append(paths, path), append(allowed, o)
	}
	for i, err := range b.remove(paths) {
		if o := allowed[i]; err != nil {
			result.Error = append(result.Error, s3err.ObjectDeleteError(o.Key, o.VersionId, err))
		} else {
			result.Deleted = append(result.Deleted, types.DeletedObject{Key: o.Key})
		}
	}
	return result, nil
}

// namesVersion reports whether a delete is of some other version than the one that an object has here.
func namesVersion(id *string) bool { return id != nil && *id != "" && *id != "null" }

// remove deletes objects, and returns an error or nil for each.
func (b *backend) remove(paths []string) []error {
	for _, path := range paths {
		b.changes.begin(path)
		defer b.changes.end(path)
	}
	// Even if the database has no room for its deletes, those of files must go on.
	refused := refusalOf(b.removeSmall(paths))
	failures := make([]error, len(paths))
	// An unlink may wait for the disk. With a thread for each share of a batch, whoever has the most to delete gets the most done.
	var threads sync.WaitGroup
	for first := 0; first < len(paths); first += deletesPerThread {
		threads.Go(func() {
			b.deleting <- struct{}{}
			defer func() { <-b.deleting }()
			for i := first; i < min(first+deletesPerThread, len(paths)); i++ {
				if refused != nil && b.isSmall(paths[i]) {
					failures[i] = refused
					continue
				}
				failures[i] = b.removeFile(paths[i])
				b.kept.note(paths[i])
			}
		})
	}
	threads.Wait()
	lastInFolder := map[string]string{}
	for _, path := range paths {
		lastInFolder[filepath.Dir(path)] = path
	}
	for _, path := range lastInFolder {
		b.prune(path)
	}
	return failures
}

func (b *backend) removeFile(path string) error {
	lock := &b.matching[b.moveLockOf(path)]
	lock.RLock()
	defer lock.RUnlock()
	if b.small != nil && b.small.IsShort() {
		if info, err := os.Lstat(path); err == nil && !info.IsDir() {
			defer b.small.Earn(info.Size())
		}
	}
	return unlink(path)
}

// unlink removes an object and leaves its folder. As in S3, removing what is no object succeeds.
func unlink(path string) error {
	err := syscall.Unlink(path)
	if err == nil || gone(err) {
		return nil
	}
	if info, statErr := os.Lstat(path); gone(statErr) || statErr == nil && info.IsDir() {
		return nil
	}
	return err
}
