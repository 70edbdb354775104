package s3store

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
)

const (
	// Reading an object of up to this size costs about what asking for its checksum does.
	maxReadBackBytes = 256 << 10
	// A larger object costs a read of its bytes, here or in the server, so only this many are checked at once.
	largeChecksAtOnce = 8
	// A server reads an object at least this many times faster than the slowest network carries it.
	serverReadFactor = 8
)

// freshChecksum asks for an object's checksum. "tamp store" has no redundancy, so it takes the second header as a request
// to sum the file as it is now. Other servers ignore that header, and answer with what they recorded at the upload.
var freshChecksum = http.Header{checksumModeHeader: {"ENABLED"}, "Tamp-Read-Back": {"1"}}

// ErrDiffers is wrapped by the error of Verify for an object that has other bytes than were expected.
var ErrDiffers = errors.New("the object differs from what was written")

// Verify returns nil if an object has this size and this CRC32C.
//
// It reads a small object. For a large one it takes the store's word, if the store keeps a CRC32C of the whole object,
// and otherwise reads that too. So damage can pass unseen only in a large object whose store keeps a checksum and
// does not protect the bytes behind it.
func (s *Store) Verify(ctx context.Context, path string, size int64, checksum uint32) error {
	if size <= maxReadBackBytes {
		return s.readBack(ctx, path, size, checksum)
	}
	if err := s.largeChecks.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.largeChecks.Release(1)
	header, stored, err := s.head(ctx, call{path: path, bytes: int(size / serverReadFactor)}, freshChecksum)
	if err != nil {
		return err
	}
	if stored != size {
		return fmt.Errorf("%w: it has %d bytes, not %d", ErrDiffers, stored, size)
	}
	// Whatever else the header holds, such as a checksum of the parts' checksums, the bytes decide.
	if header.Get(crcHeader) == encodeCRC(checksum) {
		return nil
	}
	return s.readBack(ctx, path, size, checksum)
}

func (s *Store) readBack(ctx context.Context, path string, size int64, checksum uint32) error {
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
