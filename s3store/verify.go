package s3store

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

const (
	// MaxSmallCheckBytes is the size up to which checking an object costs little more than a request.
	MaxSmallCheckBytes = 256 << 10
	// LargeChecksAtOnce is how many larger ones Verify reads at once, which leaves the network to other work.
	LargeChecksAtOnce = 8
)

// ErrDiffers is wrapped by the error of Verify for an object that has other bytes than were expected.
var ErrDiffers = errors.New("the object differs from what was written")

// Verify returns nil if an object has this size and this CRC32C.
//
// It reads the object. The checksum that a store keeps is that of the upload, and says nothing of what a reader gets now.
func (s *Store) Verify(ctx context.Context, path string, size int64, checksum uint32) error {
	if size > MaxSmallCheckBytes {
		if err := s.largeChecks.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.largeChecks.Release(1)
	}
	// One more byte is asked for, which shows an object that is too long.
	read, sum, err := s.Sum(ctx, path, size+1)
	switch {
	case err != nil:
		return err
	case read > size:
		return fmt.Errorf("%w: it has more than %d bytes", ErrDiffers, size)
	case read < size:
		return fmt.Errorf("%w: it has %d bytes, not %d", ErrDiffers, read, size)
	case sum != checksum:
		return fmt.Errorf("%w: its checksum is %08x, not %08x", ErrDiffers, sum, checksum)
	}
	return nil
}

// Sum implements worker.CheckingStore.
func (s *Store) Sum(ctx context.Context, path string, limit int64) (bytes int64, checksum uint32, err error) {
	body, err := s.Get(ctx, path, 0, limit)
	if err != nil {
		return 0, 0, err
	}
	defer body.Close()
	sum := crc32.New(castagnoli)
	bytes, err = io.CopyBuffer(sum, body, make([]byte, min(max(limit, 1), 128<<10)))
	return bytes, sum.Sum32(), err
}
