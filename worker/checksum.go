package worker

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/crc32"
	"io"

	"github.com/cespare/xxhash/v2"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum reads r to its end, and returns what File.checksum should say of those bytes.
func Checksum(r io.Reader) (uint32, error) {
	sum := crc32.New(castagnoli)
	_, err := io.Copy(sum, r)
	return sum.Sum32(), err
}

// sums are those of an output's bytes.
type sums struct {
	checksum uint32
	// These are nil but for an ingest whose checksums cannot tell a replay.
	hash  *xxhash.Digest
	noter hashNoter
}

type hashNoter interface {
	NoteHash(path string, hash uint64)
}

func (t *Task) newSums() sums {
	if noter, ok := t.progress.(hashNoter); ok && t.Table.GetFormat() != "parquet" {
		return sums{hash: xxhash.New(), noter: noter}
	}
	return sums{}
}

func (s *sums) add(p []byte) {
	if s.checksum = crc32.Update(s.checksum, castagnoli, p); s.hash != nil {
		_, _ = s.hash.Write(p)
	}
}

// A Checksummer is a [Store] that keeps a checksum of each object. It is asked about files whose writers declared none.
type Checksummer interface {
	// Checksum returns a new hash, and the sum that it gives for the bytes that were stored. The hash is nil if the store
	// has no checksum that is known to be of the object's bytes. Errors are as for Get.
	Checksum(ctx context.Context, path string) (h hash.Hash, sum []byte, err error)
}

// A Verifier compares an input's bytes with a checksum that was made when the file was written.
type Verifier struct {
	path   string
	hash   hash.Hash
	sum    []byte
	source string
}

// NewVerifier returns a verifier for the writer's checksum, or else the store's. It returns nil if there is neither.
// [Task.Open] verifies by itself, so only a merger that reads ranges needs one.
func (t *Task) NewVerifier(ctx context.Context, file *tampv1.File) (*Verifier, error) {
	if file.Checksum != nil {
		sum := binary.BigEndian.AppendUint32(nil, file.GetChecksum())
		return &Verifier{file.GetPath(), crc32.New(castagnoli), sum, "its writer declared"}, nil
	}
	store, ok := t.store.(Checksummer)
	if !ok {
		return nil, nil
	}
	h, sum, err := store.Checksum(ctx, file.GetPath())
	if err != nil {
		return nil, (&input{task: t, ctx: ctx, path: file.GetPath()}).blame(err)
	}
	if h == nil {
		return nil, nil
	}
	return &Verifier{file.GetPath(), h, sum, "the store recorded"}, nil
}

// Write takes the file's next bytes. It never fails.
func (v *Verifier) Write(p []byte) (int, error) { return v.hash.Write(p) }

// Check returns a [*BadInputError] unless the bytes that were written are the whole file, undamaged.
func (v *Verifier) Check() error {
	if got := v.hash.Sum(nil); !bytes.Equal(got, v.sum) {
		return &BadInputError{v.path, fmt.Errorf("it is damaged: its bytes have checksum %x, but %s %x", got, v.source, v.sum)}
	}
	return nil
}

// verifiedInput is a whole input, whose last read fails if it is damaged.
type verifiedInput struct {
	io.ReadCloser
	verifier *Verifier
	left     uint64
}

func (in *verifiedInput) Read(p []byte) (int, error) {
	n, err := in.ReadCloser.Read(p)
	_, _ = in.verifier.Write(p[:n])
	in.left -= uint64(n)
	if in.left == 0 {
		// The last bytes are held back, since a caller that knows the size would not look at an error beside them.
		if damage := in.verifier.Check(); damage != nil {
			return 0, damage
		}
	}
	return n, err
}
