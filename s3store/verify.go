package s3store

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

const (
	// The checks of objects up to this size cost little more than a request each.
	maxSmallCheckBytes = 256 << 10
	// Only this many larger ones are read at once, which leaves the network to other work.
	largeChecksAtOnce = 8
)

// ErrDiffers is wrapped by the error of Verify for an object that has other bytes than were expected.
var ErrDiffers = errors.New("the object differs from what was written")

// Verify returns nil if an object has this size and this CRC32C.
//
// It reads the object. The checksum that a store keeps is that of the upload, and says nothing of what a reader gets now.
func (s *Store) Verify(ctx context.Context, path string, size int64, checksum uint32) error {
	if size > maxSmallCheckBytes {
		if err := s.largeChecks.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.largeChecks.Release(1)
	}
	// One more byte is asked for, which shows an object that is too long.
	body, err := s.Get(ctx, path, 0, size+1)
	if err != nil {
		return err
	}
	defer body.Close()
	sum := crc32.New(castagnoli)
	read, err := io.CopyBuffer(sum, body, make([]byte, min(size+1, 32<<10)))
	switch {
	case err != nil:
		return err
	case read > size:
		return fmt.Errorf("%w: it has more than %d bytes", ErrDiffers, size)
	case read < size:
		return fmt.Errorf("%w: it has %d bytes, not %d", ErrDiffers, read, size)
	case sum.Sum32() != checksum:
		return fmt.Errorf("%w: its checksum is %08x, not %08x", ErrDiffers, sum.Sum32(), checksum)
	}
	return nil
}
