package s3store

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

const (
	// An object of up to partBytes takes one PUT. Parts grow only to stay within S3's count.
	partBytes = 8 << 20
	maxParts  = 10000
	// Each part that is being sent is held in memory.
	partsAtOnce = 3
)

var errWrite = errors.New("the write failed")

// Put implements worker.Store. It reads size bytes from where body stands, once. The object appears
// whole or not at all.
func (s *Store) Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error {
	return s.PutStream(ctx, path, body, size)
}

// PutStream is Put for a body that cannot seek.
func (s *Store) PutStream(ctx context.Context, path string, body io.Reader, size int64) error {
	if size < 0 {
		return fmt.Errorf("writing %s: no object has %d bytes", path, size)
	}
	if size > partBytes {
		return s.putParts(ctx, path, body, size)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(body, data); err != nil {
		return fmt.Errorf("reading the body of %s: %w", path, err)
	}
	sum := checksum(data)
	return s.do(ctx, "writing", path, len(data), func(ctx context.Context) error {
		_, err := s.core.PutObject(ctx, s.bucket, path, bytes.NewReader(data), size, sum, "", minio.PutObjectOptions{DisableContentSha256: true})
		if err != nil {
			return fmt.Errorf("%w: %w", errWrite, err)
		}
		return nil
	})
}

// checksum has the server refuse a body that was damaged on the way. Nothing else would notice
// before the file was read, when its inputs may be gone.
func checksum(body []byte) string {
	sum := md5.Sum(body)
	return base64.StdEncoding.EncodeToString(sum[:])
}

func (s *Store) putParts(ctx context.Context, path string, body io.Reader, size int64) error {
	upload := Multipart{Path: path}
	err := s.do(ctx, "starting to write", path, 0, func(ctx context.Context) (err error) {
		upload.ID, err = s.core.NewMultipartUpload(ctx, s.bucket, path, minio.PutObjectOptions{})
		return err
	})
	if err != nil {
		return err
	}
	parts, err := s.sendParts(ctx, upload, body, size)
	if err == nil {
		err = s.complete(ctx, upload, parts, size)
	}
	if err != nil {
		// The collector finds the upload if this fails too.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
		defer cancel()
		_ = s.AbortMultipart(ctx, upload)
	}
	return err
}

func (s *Store) sendParts(ctx context.Context, upload Multipart, body io.Reader, size int64) ([]minio.CompletePart, error) {
	each := max(partBytes, size/maxParts+1)
	parts := make([]minio.CompletePart, (size+each-1)/each)
	free := make(chan []byte, partsAtOnce)
	for range partsAtOnce {
		free <- nil
	}
	senders, ctx := errgroup.WithContext(ctx)
	senders.Go(func() error {
		for i := range parts {
			data := <-free
			if err := ctx.Err(); err != nil {
				return fmt.Errorf("writing %s: %w", upload.Path, err)
			}
			if data == nil {
				data = make([]byte, each)
			}
			data = data[:min(each, size-int64(i)*each)]
			if _, err := io.ReadFull(body, data); err != nil {
				return fmt.Errorf("reading the body of %s: %w", upload.Path, err)
			}
			senders.Go(func() error {
				defer func() { free <- data }()
				options := minio.PutObjectPartOptions{Md5Base64: checksum(data), DisableContentSha256: true}
				return s.do(ctx, "writing a part of", upload.Path, len(data), func(ctx context.Context) error {
					part, err := s.core.PutObjectPart(ctx, s.bucket, upload.Path, upload.ID, i+1, bytes.NewReader(data), int64(len(data)), options)
					parts[i] = minio.CompletePart{PartNumber: i + 1, ETag: part.ETag}
					return err
				})
			})
		}
		return nil
	})
	return parts, senders.Wait()
}

func (s *Store) complete(ctx context.Context, upload Multipart, parts []minio.CompletePart, size int64) error {
	// Some servers copy the parts before they answer, at a disk's speed rather than a network's.
	return s.do(ctx, "finishing", upload.Path, int(size/64), func(ctx context.Context) error {
		_, err := s.core.CompleteMultipartUpload(ctx, s.bucket, upload.Path, upload.ID, parts, minio.PutObjectOptions{})
		if minio.ToErrorResponse(err).Code == minio.NoSuchUpload {
			// An earlier try may have worked, and its answer been lost.
			info, statErr := s.core.StatObject(ctx, s.bucket, upload.Path, minio.StatObjectOptions{})
			if statErr == nil && info.Size == size {
				return nil
			}
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errWrite, err)
		}
		return nil
	})
}
