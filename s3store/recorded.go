package s3store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
)

// ErrNoChecksum means that the store keeps no checksum of an object's bytes.
var ErrNoChecksum = errors.New("the store keeps no checksum of it")

// VerifyRecorded is Verify for an object whose writer declared no checksum. It reads the object, and compares it with
// the checksum that the store recorded when it was uploaded. If there is none, the error is [ErrNoChecksum].
func (s *Store) VerifyRecorded(ctx context.Context, path string, size int64) error {
	sum, recorded, err := s.Checksum(ctx, path)
	if err != nil {
		return err
	}
	if sum == nil {
		return ErrNoChecksum
	}
	if err := s.largeChecks.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.largeChecks.Release(1)
	body, err := s.Get(ctx, path, 0, size+1)
	if err != nil {
		return err
	}
	defer body.Close()
	read, err := io.Copy(sum, body)
	if err == nil && (read != size || !bytes.Equal(sum.Sum(nil), recorded)) {
		return fmt.Errorf("%w: it does not have %d bytes with the checksum %x, which the store recorded", ErrDiffers, size, recorded)
	}
	return err
}
