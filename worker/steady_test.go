package worker_test

import (
	"bytes"
	"context"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// lateStore calls before, and only then reads the body, in pieces of odd sizes.
type lateStore struct {
	worker.Store
	before func()
	stored bytes.Buffer
}

func (s *lateStore) Put(_ context.Context, _ string, body io.ReadSeeker, size int64) error {
	s.before()
	_, err := io.CopyBuffer(struct{ io.Writer }{&s.stored}, io.LimitReader(body, size), make([]byte, 5001))
	return err
}

func TestAnUploadsChecksumIsThatOfTheStoredBytes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, size := range []int{1, 4095, 4096, 4097, 100_000} {
		for _, changes := range []bool{false, true} {
			data := make([]byte, 3+size)
			_, _ = random.Read(data)
			for _, body := range []io.ReadSeeker{bytes.NewReader(data), struct{ io.ReadSeeker }{bytes.NewReader(data)}} {
				_, _ = body.Seek(3, io.SeekStart)
				store := &lateStore{before: func() {
					if changes {
						data[3+random.Uint64()%uint64(size)]++
					}
				}}
				file, err := worker.NewTask(&tampv1.Lease{}, store, nil).Upload(t.Context(), "a", body, int64(size))
				if changes && (err == nil || !strings.Contains(err.Error(), "changed while")) {
					t.Errorf("%d bytes that changed gave %v", size, err)
				}
				if !changes && (err != nil || !bytes.Equal(store.stored.Bytes(), data[3:]) || file.GetChecksum() != crc32.Checksum(data[3:], crc32.MakeTable(crc32.Castagnoli))) {
					t.Errorf("%d bytes gave %v, %v", size, file, err)
				}
			}
		}
	}
}
