package s3store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// PageSize is the most objects that one request lists or deletes.
const PageSize = 1000

// Entry is one object of a listing.
type Entry struct {
	Path  string
	Bytes int64
}

// Stat returns an object's size.
func (s *Store) Stat(ctx context.Context, path string) (size int64, err error) {
	err = s.do(ctx, "checking", path, 0, func(ctx context.Context) error {
		info, err := s.core.StatObject(ctx, s.bucket, path, minio.StatObjectOptions{})
		if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
			return fs.ErrNotExist
		}
		size = info.Size
		return err
	})
	return size, err
}

// List returns, in order, up to PageSize objects under prefix whose paths sort after the given one.
// A page of fewer is the last.
func (s *Store) List(ctx context.Context, prefix, after string) (page []Entry, err error) {
	owners := false
	options := minio.ListObjectsOptions{Prefix: prefix, StartAfter: after, Recursive: true, MaxKeys: PageSize, FetchOwner: &owners}
	err = s.do(ctx, "listing", prefix, 0, func(ctx context.Context) error {
		page = page[:0]
		for object := range s.core.ListObjectsIter(ctx, s.bucket, options) {
			if object.Err != nil {
				return object.Err
			}
			if page = append(page, Entry{Path: object.Key, Bytes: object.Size}); len(page) == PageSize {
				return nil
			}
		}
		// minio ends a cancelled listing as it ends a whole one.
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}

// Walk visits every object under prefix, in order.
func (s *Store) Walk(ctx context.Context, prefix string, visit func(Entry)) error {
	for after := ""; ; {
		page, err := s.List(ctx, prefix, after)
		for _, object := range page {
			visit(object)
			after = object.Path
		}
		if err != nil || len(page) < PageSize {
			return err
		}
	}
}

// Delete removes objects, and returns the cause for each path that may still exist. Removing an
// absent object succeeds.
func (s *Store) Delete(ctx context.Context, paths []string) (failed map[string]error) {
	failed = map[string]error{}
	var down error
	for batch := range slices.Chunk(paths, PageSize) {
		// A path is pending until the server has answered for it, with success or a lasting failure.
		pending := make(map[string]struct{}, len(batch))
		for _, path := range batch {
			pending[path] = struct{}{}
		}
		size := len(pending)
		err := down
		if down == nil {
			err = s.do(ctx, "deleting", batch[0], 0, func(ctx context.Context) error { return s.deleteOnce(ctx, pending, failed) })
		}
		for path := range pending {
			failed[path] = err
		}
		if len(pending) == size {
			down = err
		}
	}
	return failed
}

func (s *Store) deleteOnce(ctx context.Context, pending map[string]struct{}, failed map[string]error) error {
	objects := make([]minio.ObjectInfo, 0, len(pending))
	for path := range pending {
		objects = append(objects, minio.ObjectInfo{Key: path})
	}
	results, err := s.core.RemoveObjectsWithIter(ctx, s.bucket, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	err = errors.New("the server's answer left the object out")
	for result := range results {
		answer := minio.ToErrorResponse(result.Err)
		ownAnswer := answer.Code != "" && answer.StatusCode == 0
		switch {
		case result.Err == nil, ownAnswer && answer.Code == minio.NoSuchKey:
		case ownAnswer && !passing(result.Err):
			failed[result.ObjectName] = fmt.Errorf("deleting %s: %s: %w", result.ObjectName, answer.Code, result.Err)
		default:
			err = result.Err
			continue
		}
		delete(pending, result.ObjectName)
	}
	if len(pending) == 0 {
		return nil
	}
	return err
}

// Multipart is an upload in parts that was begun, and neither completed nor aborted.
type Multipart struct {
	Path string
	ID   string
}

// ListMultiparts returns the unfinished uploads under prefix.
func (s *Store) ListMultiparts(ctx context.Context, prefix string) ([]Multipart, error) {
	var uploads []Multipart
	var page minio.ListMultipartUploadsResult
	for {
		path, id := page.NextKeyMarker, page.NextUploadIDMarker
		err := s.do(ctx, "listing uploads under", prefix, 0, func(ctx context.Context) (err error) {
			// MinIO takes a prefix for a whole name, so the prefix is applied here.
			page, err = s.core.ListMultipartUploads(ctx, s.bucket, "", path, id, "", PageSize)
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, upload := range page.Uploads {
			if strings.HasPrefix(upload.Key, prefix) {
				uploads = append(uploads, Multipart{Path: upload.Key, ID: upload.UploadID})
			}
		}
		if !page.IsTruncated || page.NextKeyMarker == path && page.NextUploadIDMarker == id {
			return uploads, nil
		}
	}
}

// AbortMultipart discards an upload's parts. Aborting one that has ended succeeds.
func (s *Store) AbortMultipart(ctx context.Context, upload Multipart) error {
	return s.do(ctx, "aborting the upload of", upload.Path, 0, func(ctx context.Context) error {
		err := s.core.AbortMultipartUpload(ctx, s.bucket, upload.Path, upload.ID)
		if minio.ToErrorResponse(err).Code == minio.NoSuchUpload {
			return nil
		}
		return err
	})
}
